package publish

import (
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

// Progress is how far a publish has come. It may be read at any time.
type Progress struct {
	spreading  atomic.Pointer[string]
	read       workcopy.Tally
	sent       atomic.Uint64
	committing atomic.Bool
}

func (p *Progress) restart() {
	p.read.Reset()
	p.committing.Store(false)
}

func (p *Progress) String() string {
	if text := p.spreading.Load(); text != nil {
		return "spreading: " + *text
	}
	line := fmt.Sprintf("%v read, %s sent", &p.read, humanize.Bytes(p.sent.Load()))
	if p.committing.Load() {
		line += "; the origin is saving the version"
	}
	return line
}

// Spreading says how far the content has reached the mirrors.
func (p *Progress) Spreading(text string) { p.spreading.Store(&text) }
