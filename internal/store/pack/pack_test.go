package pack

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func appendFrame(file, plain []byte) []byte {
	var frame Frames
	record := object.New(plain).Record
	frame.Add(record, record.Checksum())
	frame.Bind(Place{7, uint32(len(file))})
	return append(file, frame.Bytes...)
}

func scan(t *testing.T, file []byte, number uint32) (sizes []int, intact bool) {
	t.Helper()
	intact, err := Scan(bytes.NewReader(file), number, 0, int64(len(file)), func(item Item) error {
		if _, length, err := Parse(file[item.Offset:], item.Place); err != nil || length != int(item.Length) {
			t.Fatalf("the frame at %d does not read back: %v", item.Offset, err)
		}
		sizes = append(sizes, item.Size)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return sizes, intact
}

func TestScanCrossesWindows(t *testing.T) {
	want := []int{0, object.MaxSize, 1, object.MaxSize, object.MaxSize - 1, 70_000, object.MaxSize, object.MaxSize, 3}
	file := []byte(Header)
	for _, size := range want {
		file = appendFrame(file, bytes.Repeat([]byte("x"), size))
	}
	if got, intact := scan(t, file, 7); !intact || !slices.Equal(got, want) {
		t.Fatalf("got %v, intact %t", got, intact)
	}
	if got, intact := scan(t, file, 8); intact || len(got) > 0 {
		t.Fatalf("under another pack's name, got %v", got)
	}
}

// Whatever lies between two frames, both are found.
func FuzzScan(f *testing.F) {
	f.Add([]byte{1})
	f.Add(make([]byte, 100))
	f.Add(appendFrame(nil, []byte("misplaced")))
	f.Fuzz(func(t *testing.T, junk []byte) {
		file := appendFrame(append(appendFrame([]byte(Header), []byte("1")), junk...), []byte("22"))
		if got, _ := scan(t, file, 7); len(got) < 2 || got[0] != 1 || got[len(got)-1] != 2 {
			t.Fatalf("got %v", got)
		}
	})
}
