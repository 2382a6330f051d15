package export

import (
	"bytes"

	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
)

// maxEqual is the most names that one file gets in one tree. Times [MaxTrees], that is under ext4's 65,000 links.
const maxEqual = 1000

// Of equal files, the first in this order is the one that the others are linked to.
const (
	olderFile byte = iota
	presentFile
	absentFile
)

// equalFiles groups any number of files that could be hard links: their bytes, times and modes are the same.
type equalFiles struct{ *spill.Sorter }

type equalFile struct {
	manifest.Item
	present bool
	// older means that it isn't among the build's changes.
	older bool
	// original is the path to link it to, or "" for the first of its group.
	original string
}

func newEqualFiles(dir string) equalFiles { return equalFiles{spill.New(dir)} }

func (q equalFiles) add(file manifest.Item, present bool) error {
	if present {
		return q.put(file, presentFile)
	}
	return q.put(file, absentFile)
}

func (q equalFiles) addOlder(file manifest.Item) error { return q.put(file, olderFile) }

func (q equalFiles) put(file manifest.Item, rank byte) error {
	return q.Add(append(manifest.AppendEntry(nil, file.Entry), rank), []byte(file.Path))
}

// all yields the files a group at a time.
func (q equalFiles) all(yield func(equalFile, error) bool) {
	var group []byte
	var original string
	members := 0
	for pair, err := range q.All() {
		if err != nil {
			yield(equalFile{}, err)
			return
		}
		encoded, rank := pair.Key[:len(pair.Key)-1], pair.Key[len(pair.Key)-1]
		file := equalFile{present: rank != absentFile, older: rank == olderFile}
		file.Path = string(pair.Value)
		file.Entry, _, err = manifest.ParseEntry(string(encoded))
		if bytes.Equal(encoded, group) && members < maxEqual {
			file.original = original
			members++
		} else {
			group = append(group[:0], encoded...)
			original = file.Path
			members = 1
		}
		if !yield(file, err) {
			return
		}
	}
}
