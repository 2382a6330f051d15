package mirror

import (
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A mirror that checks in tells the origin's leader that no recovery has replaced it. So a
// recovery hands its key list to the mirrors, and each brings that along from then on.

// takeFence keeps the key list of a recovery that the mirror doesn't follow yet.
func (m *Mirror) takeFence(note []byte) error {
	isNew, err := m.fence.Take(note, m.board.Chain().Latest().Epoch())
	if isNew && m.fleet != nil {
		m.fleet.checkInSoon()
	}
	return err
}

// pendingFence returns that list, or nil.
func (m *Mirror) pendingFence() []byte { return m.fence.After(m.board.Chain().Latest().Epoch()) }

// proofOfRecovery returns a key list that stops the nodes which any recovery has replaced, or nil if the mirror knows of none.
func (m *Mirror) proofOfRecovery() []byte {
	note := m.pendingFence()
	if chain := m.board.Chain(); note == nil && chain.Latest().Epoch() > 0 {
		note = chain.Note(chain.Seq())
	}
	// A long list is worth its bytes only if the leader that answered last may lack it.
	if len(note) > control.MaxKeyList && m.pendingFence() == nil && trust.Epoch(m.fleet.newest.Load()) == m.board.Chain().Latest().Epoch() {
		return nil
	}
	return note
}
