package control

import (
	"bufio"
	"bytes"
	"errors"
	"testing"
)

func FuzzCopyList(f *testing.F) {
	f.Add([]byte("\x03a/b\x00c\x00/d\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		want, err := readCopy(bufio.NewReader(bytes.NewReader(data)))
		if err != nil {
			return
		}
		w := NewCopyWriter()
		if err := w.Add(want); err != nil {
			t.Fatal(err)
		}
		list, _ := w.Finish()
		for cut := range len(list) + 1 {
			var got Copy
			for got, err = range (&Copies{List: list[:cut]}).All() {
				continue
			}
			if whole := cut == len(list); whole != (err == nil) || (whole && got != want) {
				t.Fatalf("%d of %d bytes ended with %+v, %v; want %+v", cut, len(list), got, err, want)
			}
		}
	})
}

func TestAnEndlessListOfCopiesIsRefused(t *testing.T) {
	w := NewCopyWriter()
	var err error
	for range maxCopies + 1 {
		err = w.Add(Copy{Source: "a", Dest: "b"})
	}
	if !errors.Is(err, errTooManyCopies) {
		t.Errorf("got %v", err)
	}
}
