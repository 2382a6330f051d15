package checkpoint

import (
	"bufio"
	"io"

	"github.com/harborline/slipway/internal/format/trust"
)

// A Cut says how far a download got: it has all the buckets below Bucket, as of checkpoint Seq.
// The zero value is a download that has yet to begin.
type Cut struct {
	Bucket uint16
	Seq    uint64
}

// A Partial is what has arrived of a checkpoint. Its records are unverified until the rest has come.
// The zero value has none.
type Partial struct {
	Cut
	base    Position
	records *node // with the base's
}

// Continues reports whether p is a download of the changes to base.
func (p Partial) Continues(base *Checkpoint) bool { return p.Bucket > 0 && p.base == base.Position() }

func (p Partial) on(base *Checkpoint) *node {
	if p.Continues(base) {
		return p.records
	}
	return base.table()
}

// With returns p and the whole buckets in the start of a reply that was cut short.
func (p Partial) With(chain *trust.Chain, base *Checkpoint, start []byte) Partial {
	in := reader{data: start}
	signed, err := chain.OpenCheckpoint(in.bytes())
	if err != nil {
		return p
	}
	changes, _ := readRecords(&in, signed.Seq) // the last is cut
	if len(changes) == 0 {
		return p
	}
	next := Partial{Cut{changes[len(changes)-1].bucket, signed.Seq}, base.Position(), p.on(base).with(changes)}
	if (p.Continues(base) && next.Bucket <= p.Bucket) || next.records.bytes() > MaxSize {
		return p
	}
	return next
}

// Open is [Open] for what [Checkpoint.WriteFrom] sends for p's cut.
func (p Partial) Open(chain *trust.Chain, base *Checkpoint, rest []byte) (*Checkpoint, error) {
	signed, changes, err := openChanges(chain, rest)
	if err != nil {
		return nil, err
	}
	records := p.on(base).with(changes)
	if records.digest() != signed.Records || records.bytes() != signed.Size {
		return nil, ErrMismatch
	}
	if p.Continues(base) {
		changes = nil
		for r := range records.changedAfter(base.Position().Seq) {
			changes = append(changes, r)
		}
	}
	return base.followedBy(signed, records, changes)
}

// WriteFrom is [Checkpoint.Encode] to a stream, in little memory. It leaves out what a reader has from before a cut.
func (c *Checkpoint) WriteFrom(to io.Writer, after uint64, cut Cut) error {
	w := bufio.NewWriterSize(to, 16<<10)
	_, _ = w.Write(appendBytes(nil, c.Signed().Note)) // w keeps its first error
	for r := range c.table().changedAfter(after) {
		if r.bucket < cut.Bucket && r.seq <= cut.Seq {
			continue
		}
		_, _ = w.Write(r.appendHeader(w.AvailableBuffer()))
		if _, err := w.WriteString(r.value); err != nil {
			return err
		}
	}
	return w.Flush()
}
