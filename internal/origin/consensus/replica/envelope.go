package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// An Envelope is all that passes between nodes. One with no Message is a
// greeting, which every node sends to every other at each tick.
type Envelope struct {
	Header
	Addr    string // the sender's, for a receiver whose log doesn't name it yet
	Sample  Sample // of the sender's history
	Message *pb.Message
}

// The header has no room to spare, so the sample is a field of the message.
// A greeting has a stand-in message for it.
const (
	sampleField protowire.Number = 100
	standInType                  = pb.MsgUnreachable // raft never sends it
)

// A Header names the boots that send and receive an envelope, and gives the sender's state.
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
	m := cmp.Or(e.Message, &pb.Message{Type: standInType.Enum(), From: &e.From})
	dst = protowire.AppendTag(dst, sampleField, protowire.BytesType)
	dst = protowire.AppendBytes(dst, value(binary.Append(nil, binary.LittleEndian, e.Sample)))
	return value(proto.MarshalOptions{}.MarshalAppend(dst, m))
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
	if field, _, n := protowire.ConsumeTag(b); field == sampleField {
		sample, rest, err := cutField(b[n:])
		if err == nil {
			_, err = binary.Decode(sample, binary.LittleEndian, &e.Sample)
		}
		if err != nil {
			return e, fmt.Errorf("envelope sample: %w", err)
		}
		b = rest
	}
	e.Message = new(pb.Message)
	if err := proto.Unmarshal(b, e.Message); err != nil {
		return e, fmt.Errorf("envelope message: %w", err)
	}
	if e.Message.GetFrom() != e.From {
		return e, errors.New("envelope and message name different senders")
	}
	if e.Message.GetType() == standInType {
		e.Message = nil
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
