// Command flatrecord times a working copy's record kept as one sorted file that
// each publish rewrites, as git keeps its index.
//
//	go run . DIR ENTRIES
package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const valueSize = 64 // a fingerprint and an entry

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func key(i int) []byte {
	return fmt.Appendf(nil, "\x00packages\x00%03d\x00package-%07d\x00file-%d", i/6000, i/6, i%6)
}

// each reads the whole record.
func each(path string, visit func(key, value []byte)) {
	file := must(os.Open(path))
	defer file.Close()
	r, body := bufio.NewReaderSize(file, 1<<20), make([]byte, 8<<10)
	for {
		n, err := binary.ReadUvarint(r)
		if err == io.EOF {
			return
		}
		must(io.ReadFull(r, body[:n+valueSize]))
		visit(body[:n], body[n:n+valueSize])
	}
}

// replace writes a new record, durably.
func replace(path string, produce func(put func(key, value []byte))) {
	file := must(os.Create(path + ".new"))
	w := bufio.NewWriterSize(file, 1<<20)
	produce(func(key, value []byte) {
		must(w.Write(append(append(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(key))), key...), value...)))
	})
	for _, err := range []error{w.Flush(), file.Sync(), file.Close(), os.Rename(file.Name(), path)} {
		must(0, err)
	}
}

func main() {
	path, entries := filepath.Join(os.Args[1], "record"), must(strconv.Atoi(os.Args[2]))
	defer os.Remove(path)
	fresh := make([]byte, valueSize)
	replace(path, func(put func(key, value []byte)) {
		for i := range entries {
			put(key(i), fresh)
		}
	})
	for range 3 {
		var changed [][]byte
		for range 40 {
			changed = append(changed, key(rand.N(entries)))
		}
		slices.SortFunc(changed, bytes.Compare)
		start := time.Now()
		each(path, func(_, _ []byte) {})
		read := time.Since(start)
		replace(path, func(put func(key, value []byte)) {
			each(path, func(key, value []byte) {
				for len(changed) > 0 && bytes.Equal(changed[0], key) {
					changed, value = changed[1:], fresh
				}
				put(key, value)
			})
		})
		fmt.Printf("%d entries: read all %v, update 40 %v\n", entries, read, time.Since(start)-read)
	}
}
