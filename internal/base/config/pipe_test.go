package config

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

func TestAPipeGivesItsTextEachTime(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	_, err = w.WriteString("a key")
	if err := errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	path := fmt.Sprint("/dev/fd/", r.Fd())
	for range 2 {
		if text, err := ReadFile(path); err != nil || string(text) != "a key" {
			t.Errorf("got %q, %v", text, err)
		}
	}
}
