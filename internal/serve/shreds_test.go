package serve

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/push/bundle"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

func TestNoBundleHasAFileThatIsTakenDown(t *testing.T) {
	var hub *feed.Hub
	s := newSite(t, func(c *Config) { hub = feed.NewHub(c.Board); c.Hub = hub })
	sound, bad := noise(300)[100:], noise(100)
	s.publish(files{"first": "version"})
	sum := object.Sum([]byte(bad))
	s.order(trust.Order{File: sum, Objects: []object.ID{sum}, Versions: []uint64{1}})
	maker := &bundle.Maker{Store: s.store, Board: s.board, Hub: hub, Steps: make(chan bundle.Step, 1), Log: slog.New(slog.DiscardHandler), Signer: func() trust.Signer { return s.signer }}
	var running sync.WaitGroup
	running.Go(func() { maker.Run(t.Context()) })
	t.Cleanup(running.Wait)
	for !hub.Fed() {
		time.Sleep(time.Millisecond)
	}

	publish := sync.OnceFunc(func() {
		s.publish(files{"bad": bad, "sound": sound})
		maker.Push(bundle.Step{After: 1, Through: 2})
	})
	var note trust.SignedBundle
	var content []byte
	err := s.client.Shreds(t.Context(), wire.Subscription{ID: 1, Slots: 1}, func(kind wire.FrameKind, body []byte) error {
		switch publish(); kind {
		case wire.FrameNote:
			note = must(s.board.Chain().OpenBundle(body))
		case wire.FrameShred: // the first has it all
			shreds := shred.NewSet(int(note.Size), note.Shreds)
			_, _, err := shreds.Add(body)
			content, _ = shreds.From(0)
			return cmp.Or(err, io.EOF)
		}
		return nil
	})
	note.Cipher().XORKeyStream(content, content)
	if !errors.Is(err, io.EOF) || !bytes.Contains(content, []byte(sound)) || bytes.Contains(content, []byte(bad)) {
		t.Errorf("it pushed %q, and ended with %v", content, err)
	}
}
