package redirector

import (
	"bytes"
	"context"
	"encoding/gob"
	"os"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// saveRate is how many bytes a second saving the history may take, on average. What a crash loses is asked for again.
const saveRate = 100 << 10

// A history's file is its [progress] and then each savedVersion in gob's encoding, and last the hash of all that.
type savedVersion struct {
	Note       []byte
	Comparison comparison
}

// readPast returns an empty history if the file is missing or damaged.
func readPast(file string) *past {
	empty := &past{replaced: make(chan struct{})}
	data, _ := os.ReadFile(file)
	end := len(data) - len(object.ID{})
	if end < 0 || object.Sum(data[:end]) != object.ID(data[end:]) {
		return empty
	}
	p, rest := *empty, bytes.NewReader(data[:end])
	in := gob.NewDecoder(rest)
	if in.Decode(&p.progress) != nil {
		return empty
	}
	for rest.Len() > 0 {
		var saved savedVersion
		if in.Decode(&saved) != nil {
			return empty
		}
		root, err := trust.ParseRoot(saved.Note)
		if err != nil {
			return empty
		}
		p.versions = append(p.versions, &retained{root: root, comparison: saved.Comparison})
	}
	return &p
}

func (p *past) encode() []byte {
	var data bytes.Buffer
	out := gob.NewEncoder(&data) // fails only for a type that it can't write
	_ = out.Encode(p.progress)
	for _, v := range p.versions {
		_ = out.Encode(savedVersion{v.root.Note, v.comparison})
	}
	sum := object.Sum(data.Bytes())
	return append(data.Bytes(), sum[:]...)
}

// keepSaved writes the history whenever it has changed, and a last time when ctx ends.
func (h *history) keepSaved(ctx context.Context, saved *past) {
	for stopping := false; !stopping; {
		select {
		case <-saved.replaced:
		case <-ctx.Done():
		}
		stopping = ctx.Err() != nil
		if p := h.past.Load(); p != saved {
			data := p.encode()
			if durable.WriteFile(h.file, data, 0o600) == nil {
				saved = p
			}
			delay.For(ctx, time.Second+time.Duration(len(data))*time.Second/saveRate)
		}
	}
}
