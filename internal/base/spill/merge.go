package spill

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"math"
	"slices"
)

// A Pair is valid until the next one is read.
type Pair struct{ Key, Value []byte }

// All yields the pairs in order. It may be ranged over many times, though not
// while another goroutine uses the Sorter.
func (s *Sorter) All() iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		var queue []*cursor // cursors that have pairs left, smallest pair last
		advance := func(c *cursor) (err error) {
			c.head, err = c.next()
			if err == nil {
				at := len(queue) // neighbours mostly come from one run
				if at > 0 && later(queue[at-1], c) > 0 {
					at, _ = slices.BinarySearchFunc(queue, c, later)
				}
				queue = slices.Insert(queue, at, c)
			} else if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}
		var err error
		for age, run := range s.runs {
			err = cmp.Or(err, advance(&cursor{age: age, next: readRun(run)}))
		}
		err = cmp.Or(err, advance(&cursor{age: len(s.runs), next: s.buffer.read()}))
		for err == nil && len(queue) > 0 {
			c := queue[len(queue)-1]
			queue = queue[:len(queue)-1]
			if !yield(c.head, nil) {
				return
			}
			err = advance(c)
		}
		if err != nil {
			yield(Pair{}, err)
		}
	}
}

type cursor struct {
	age  int
	head Pair
	next func() (Pair, error) // io.EOF at the end
}

// later orders cursors by their next pairs, greatest first.
func later(a, b *cursor) int {
	return cmp.Or(bytes.Compare(b.head.Key, a.head.Key), cmp.Compare(b.age, a.age))
}

func (b *buffer) read() func() (Pair, error) {
	b.sort()
	rest := b.starts
	return func() (Pair, error) {
		if len(rest) == 0 {
			return Pair{}, io.EOF
		}
		pair := b.pair(rest[0])
		rest = rest[1:]
		return pair, nil
	}
}

func readRun(run io.ReaderAt) func() (Pair, error) {
	r := bufio.NewReaderSize(io.NewSectionReader(run, 0, math.MaxInt64), 64<<10)
	header := make([]byte, headerSize)
	var body []byte
	return func() (Pair, error) {
		if _, err := io.ReadFull(r, header); err != nil {
			return Pair{}, err
		}
		k, v := lengths(header)
		if max(k, v) > 64<<10 {
			return Pair{}, errors.New("a sorted run is damaged")
		}
		body = slices.Grow(body[:0], int(k+v))[:k+v]
		_, err := io.ReadFull(r, body)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return Pair{Key: body[:k], Value: body[k:]}, err
	}
}
