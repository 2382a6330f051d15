package xz

import (
	"bytes"
	"io"
)

const (
	// maxRun bounds a run, and maxEdit the text of either file between two. That is how far the files are read ahead.
	maxRun  = 1 << 20
	maxEdit = 4 << 20
	// anchorSize is enough text to be found in only one place of an index.
	anchorSize = 512
	// anchors is how many are tried in each stretch.
	anchors = 16
	// sampleSize is the text that [Resembles] compares.
	sampleSize = 256 << 10
)

// A run is text that both files have. Runs come in the order of both, so text that has moved is in none.
type run struct{ older, newer, length int }

func (r run) next(skipOlder, skipNewer, length int) run {
	return run{r.older + r.length + skipOlder, r.newer + r.length + skipNewer, length}
}

// findRun returns the run after last. It is empty if there is none near.
func findRun(older, newer *reader, last run) (run, error) {
	start := last.next(0, 0, 0)
	var oldText, newText []byte
	look := func(count int) error {
		if err := older.readTo(start.older + count); err != nil {
			return err
		}
		err := newer.readTo(start.newer + count)
		oldText, newText = older.text.from(start.older, count), newer.text.from(start.newer, count)
		return err
	}
	if err := look(maxRun); err != nil {
		return run{}, err
	}
	if length := commonPrefix(oldText, newText); length > 0 {
		return last.next(0, 0, length), nil
	}
	for reach := 8 * anchorSize; reach <= maxEdit; reach *= 4 {
		if err := look(reach); err != nil {
			return run{}, err
		}
		for at := 0; at+anchorSize <= len(newText); at += max(len(newText)/anchors, 1) {
			from := bytes.Index(oldText, newText[at:at+anchorSize])
			if from < 0 {
				continue
			}
			for from > 0 && at > 0 && oldText[from-1] == newText[at-1] {
				from--
				at--
			}
			return last.next(from, at, min(commonPrefix(oldText[from:], newText[at:]), maxRun)), nil
		}
	}
	return last.next(min(len(oldText), maxEdit/2), maxEdit/2, 0), nil
}

// Resembles reports whether two files begin with mostly the same text. It takes some milliseconds.
func Resembles(older, newer io.Reader) (bool, error) {
	var starts [2][]byte
	for i, file := range []io.Reader{older, newer} {
		r := &reader{container: newContainer(file), budget: &budget{most: Recipe{Text: 2 * maxChunkText, Dictionary: MaxDictionary}}}
		if err := r.readTo(sampleSize); err != nil {
			return false, err
		}
		starts[i] = r.text.from(0, sampleSize)
	}
	found := 0
	for i := range anchors {
		anchor := starts[1][i*len(starts[1])/anchors:]
		if len(anchor) >= anchorSize && bytes.Contains(starts[0], anchor[:anchorSize]) {
			found++
		}
	}
	return found > anchors/2, nil
}
