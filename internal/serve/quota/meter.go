// Package quota holds a volunteer's server to a monthly limit on traffic, and to its hours for syncing.
// See journal/quotas.md.
package quota

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// FileName is that of the month's count, in a server's data folder.
	FileName = "traffic.json"

	countEvery = 100 * time.Millisecond
	// The count is saved after saveEvery, or after a part in saveShare of the limit if that is sooner. A kill loses no more.
	saveEvery = 10 * time.Second
	saveShare = 1000
	// paddedSize is more than any count takes, so that writing one over another leaves nothing behind.
	paddedSize = 500
)

// A Meter counts a server's traffic while it has a limit.
type Meter struct {
	path     string
	spare    string // a file in memory, for while the disk takes nothing; or empty
	replace  func(path string, value any) error
	limit    atomic.Uint64
	standing atomic.Pointer[Standing]
	retuned  chan struct{}
	ledger   ledger // which belongs to Run
}

// Open reads the count in a data folder. A limit of 0 is none.
func Open(dir string, limit units.Bytes) (*Meter, error) {
	m := &Meter{path: filepath.Join(dir, FileName), replace: durable.WriteJSON, retuned: make(chan struct{}, 1)}
	if err := durable.ReadJSON(m.path, &m.ledger); err != nil && !errors.Is(err, fs.ErrNotExist) && limit > 0 {
		return nil, fmt.Errorf("the month's traffic can't be read; delete %s to count from zero: %w", m.path, err)
	}
	if m.spare, _ = durable.MarkFile("traffic", dir); m.spare != "" {
		_ = durable.ReadJSON(m.spare, &m.ledger) // there is one only if it is later
	}
	m.limit.Store(uint64(limit))
	m.count(0, 0)
	return m, nil
}

// SetLimit replaces the limit.
func (m *Meter) SetLimit(limit units.Bytes) {
	m.limit.Store(uint64(limit))
	select {
	case m.retuned <- struct{}{}:
	default:
	}
}

// Standing returns that of a moment ago.
func (m *Meter) Standing() Standing { return *m.standing.Load() }

func (m *Meter) count(sent, fetched uint64) (s Standing) {
	if limit := m.limit.Load(); limit > 0 {
		s = m.ledger.add(sent, fetched, units.Bytes(limit), time.Now())
	}
	m.standing.Store(&s)
	return s
}

// Run counts and saves until ctx ends. traffic returns the totals since the process started, and changed is called
// when there is news for the origin.
func (m *Meter) Run(ctx context.Context, traffic func() (sent, fetched uint64), changed func(), log *slog.Logger) {
	var sent, fetched uint64
	saved, savedAt, failing := m.ledger.Used, time.Now(), false
	for ctx.Err() == nil {
		var tick <-chan time.Time
		if m.limit.Load() > 0 {
			tick = time.After(countEvery)
		}
		select {
		case <-tick:
		case <-m.retuned:
		case <-ctx.Done():
		}
		nowSent, nowFetched := traffic()
		before := m.Standing()
		if before.Limit == 0 { // nothing is counted until there is one
			sent, fetched = nowSent, nowFetched
		}
		s := m.count(nowSent-min(sent, nowSent), nowFetched-min(fetched, nowFetched))
		sent, fetched = nowSent, nowFetched
		if s.Spent != before.Spent || s.Exhausted != before.Exhausted {
			log.Info(cmp.Or(s.Problem(), "there is room under the monthly limit again"))
			changed()
		}
		due := ctx.Err() != nil || time.Since(savedAt) >= saveEvery || !failing && m.ledger.Used-saved > uint64(s.Limit)/saveShare
		if m.ledger.Used == saved || !due {
			continue
		}
		err := m.save()
		if err == nil {
			saved = m.ledger.Used
		} else if !failing {
			log.Warn("the month's traffic can't be saved, so a reboot would forget some of it", "cause", err)
		}
		savedAt, failing = time.Now(), err != nil
	}
}

// save writes the count to the disk or, failing that, where it lasts until the host reboots.
func (m *Meter) save() error {
	err := m.saveOnDisk()
	if m.spare != "" && err == nil {
		_ = os.Remove(m.spare) // there is usually none
	} else if m.spare != "" {
		_ = durable.WriteJSON(m.spare, m.ledger) // the disk's failure is reported
	}
	return err
}

// saveOnDisk replaces the count's file. A server goes on sending while its disk is full, so then it writes
// over the file instead, which is less than a sector and takes no new space.
func (m *Meter) saveOnDisk() error {
	if err := m.replace(m.path, m.ledger); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	data, err := json.Marshal(m.ledger)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(m.path, os.O_WRONLY, 0)
	if err != nil {
		return fmt.Errorf("the disk is full: %w", err)
	}
	_, err = fmt.Fprintf(file, "%-*s", paddedSize, data)
	return errors.Join(err, file.Sync(), file.Close())
}

// AddTo puts the standing into a server's status.
func (s Standing) AddTo(status *wire.Status) {
	status.MonthlyLimit, status.MonthBytes = uint64(s.Limit), uint64(s.Used)
	if problem := s.Problem(); problem != "" {
		status.Problems = append(status.Problems, problem)
	}
}

// CheckLimits refuses a monthly limit, or room to keep free, that has surely lost its unit.
func CheckLimits(monthly, keepFree units.Bytes) error {
	switch {
	case monthly > 0 && monthly < 1e5:
		return fail.As(fail.ErrUsage, "a monthly limit of %v serves nobody: give it a unit, as in 2TB", monthly)
	case keepFree > 0 && keepFree < 1e6:
		return fail.As(fail.ErrUsage, "a keep_free of %v spares nothing: give it a unit, as in 50GB", keepFree)
	}
	return nil
}
