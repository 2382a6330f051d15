package trust

import (
	"errors"

	"github.com/harborline/slipway/internal/format/object"
)

// MaxCheckpointNote bounds a checkpoint's note, in bytes.
const MaxCheckpointNote = 4 << 10

// Checkpoint is the signed part of a checkpoint. Package checkpoint has the records that hang from it.
type Checkpoint struct {
	Repository string
	// KeySeq is the key list whose newest key signs it. KeySeq and then Seq order checkpoints.
	KeySeq uint64
	Seq    uint64
	// Version and Root are the head. They are zero before the first publish.
	Version uint64
	Root    object.ID
	// Records is the digest of all records, and Size the bytes that they take.
	Records object.ID
	Size    uint64
}

// SignedCheckpoint is a Checkpoint with its note.
type SignedCheckpoint struct {
	Checkpoint
	Note []byte
}

// ID identifies the checkpoint, whoever signed it.
func (c Checkpoint) ID() object.ID { return object.Sum([]byte(encode(&c))) }

// Validate reports why the checkpoint could not be signed.
func (c Checkpoint) Validate() error {
	if c.KeySeq == 0 || c.Seq == 0 {
		return errors.New("key lists and checkpoints count from 1")
	}
	return checkLength("the repository's name", c.Repository, MaxName)
}

func (*Checkpoint) kind() kind { return kind{"checkpoint", MaxCheckpointNote} }

func (c *Checkpoint) fields(to *codec) {
	to.line("repository", &c.Repository)
	to.line("keys", &c.KeySeq)
	to.line("sequence", &c.Seq)
	to.line("head", &c.Version, &c.Root)
	to.line("records", &c.Records, &c.Size)
}

// SignCheckpoint signs a checkpoint. Only the newest key of its key list counts.
func (s Signer) SignCheckpoint(c Checkpoint) (SignedCheckpoint, error) {
	note, err := s.sign(&c)
	return SignedCheckpoint{c, note}, err
}

// OpenCheckpoint verifies a checkpoint under the key list that it names. That key may have
// retired since, and may have been stolen: the caller compares KeySeq with [Chain.Seq].
func (c *Chain) OpenCheckpoint(signed []byte) (SignedCheckpoint, error) {
	var opened Checkpoint
	named := func(k OnlineKey) bool { return opened.KeySeq <= c.Seq() && k == c.latest.Keys[opened.KeySeq-1] }
	kept, err := c.openOnline(signed, &opened, &opened.Repository, named)
	if err != nil {
		return SignedCheckpoint{}, err
	}
	return SignedCheckpoint{opened, kept}, nil
}
