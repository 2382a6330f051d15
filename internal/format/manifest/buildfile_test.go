package manifest

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

// leafSink reads a file back through the leaves that it is told of.
type leafSink struct {
	objects map[object.ID][]byte
	content []byte
	firsts  []bool
}

func (s *leafSink) Put(o object.Object) error {
	s.objects[o.ID] = bytes.Clone(o.Plain)
	return nil
}

func (s *leafSink) Leaf(id object.ID, firstOfFile bool) {
	s.firsts = append(s.firsts, firstOfFile)
	if leaf, err := Decode(s.objects[id]); err == nil {
		for _, link := range leaf.Links {
			s.content = append(s.content, s.objects[link.ID]...)
		}
	}
}

func TestAFilesLeavesCoverItInOrder(t *testing.T) {
	text := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	text = bytes.ReplaceAll(text, []byte{0}, []byte{' '})
	for _, size := range []int{100 << 10, 1<<20 - 1, 1 << 20, 1<<20 + 1, len(text)} {
		sink := &leafSink{objects: map[object.ID][]byte{}}
		file, err := StreamFile(bytes.NewReader(text[:size]), sink)
		if err != nil || file.Size != uint64(size) || file.Sum != object.Sum(text[:size]) || !bytes.Equal(sink.content, text[:size]) {
			t.Fatalf("%d bytes: got %+v, and %d through the leaves: %v", size, file, len(sink.content), err)
		}
		if !sink.firsts[0] || slices.Contains(sink.firsts[1:], true) {
			t.Errorf("%d bytes: the leaves said to be first: %v", size, sink.firsts)
		}
	}
}

func TestAFailedPutStopsTheReading(t *testing.T) {
	endless := rand.NewChaCha8([32]byte{})
	if _, err := StreamFile(endless, PutFunc(func(object.Object) error { return io.ErrClosedPipe })); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}
