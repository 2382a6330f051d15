package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// An Envelope is all that passes between nodes. One with no Message is a
// greeting, which every node sends to every other at each tick.
type Envelope struct {
	Header
	Addr    string // the sender's, for a receiver whose log doesn't name it yet
	Message *pb.Message
}

// A Header says which boots an envelope is between, and how its sender stands.
type Header struct {
	From, FromBoot, ToBoot uint64
	// Challenge changes whenever the sender accepts a new boot of the receiver, and
	// Echo repeats the receiver's.
	Challenge, Echo uint64

	Term               uint64
	Commit, CommitTerm uint64
	Snapshot           uint64 // the index of the snapshot whose objects the sender is fetching
	Proven             bool
	Leads              bool
	DiskFailing        bool // the sender can't write its log
	FetchFailing       bool // it has lately failed to fetch the objects of the leader's entries
	Removed            bool // the receiver has been removed
}

// Append appends the envelope's encoding to dst.
func (e Envelope) Append(dst []byte) []byte {
	dst = value(binary.Append(dst, binary.LittleEndian, e.Header))
	dst = appendField(dst, []byte(e.Addr))
	if e.Message == nil {
		return dst
	}
	return value(proto.MarshalOptions{}.MarshalAppend(dst, e.Message))
}

// ParseEnvelope decodes what Append made. The result does not refer to b.
func ParseEnvelope(b []byte) (Envelope, error) {
	var e Envelope
	n, err := binary.Decode(b, binary.LittleEndian, &e.Header)
	if err != nil {
		return e, fmt.Errorf("envelope header: %w", err)
	}
	addr, b, err := cutField(b[n:])
	if err != nil {
		return e, fmt.Errorf("envelope address: %w", err)
	}
	e.Addr = string(addr)
	if len(b) == 0 {
		return e, nil
	}
	e.Message = new(pb.Message)
	if err := proto.Unmarshal(b, e.Message); err != nil {
		return e, fmt.Errorf("envelope message: %w", err)
	}
	if e.Message.GetFrom() != e.From {
		return e, errors.New("envelope and message name different senders")
	}
	return e, nil
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte, err error) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, errors.New("field is cut short")
	}
	return b[n:][:size], b[n:][size:], nil
}
