// Package pathlist reads the paths that users give: one by one, as a list, or as
// patterns to leave out.
// Every path it returns is clean, relative and within the format's limits;
// the root is "".
package pathlist

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// Clean drops "./" and doubled or trailing slashes. It refuses a path that is
// absolute or holds "..", whose meaning would depend on symlinks.
func Clean(p string) (string, error) {
	if path.IsAbs(p) {
		return "", fmt.Errorf("%q leaves the tree: give it relative to the tree's root", p)
	}
	if strings.Contains(p, "..") && slices.Contains(strings.Split(p, "/"), "..") {
		return "", fmt.Errorf(`%q leaves the tree: it holds ".."`, p)
	}
	p = path.Clean(p)
	if p == "." {
		return "", nil
	}
	return p, manifest.CheckPath(p)
}

// Open is [os.Open] that ends with ctx, even while a named pipe has no writer.
func Open(ctx context.Context, name string) (*os.File, error) {
	type result struct {
		file *os.File
		err  error
	}
	opened := make(chan result, 1)
	go func() {
		file, err := os.Open(name)
		opened <- result{file, err} // if nobody takes it, the collector closes it
	}()
	select {
	case r := <-opened:
		return r.file, r.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Read yields the paths listed in the named file, or in stdin for "-". It ends
// with ctx, even while the list is a pipe that has nothing to give.
func Read(ctx context.Context, name string, stdin io.Reader, nul bool) iter.Seq2[string, error] {
	return ReadAs(ctx, name, stdin, nul, Clean)
}

// ReadAs is Read for a list whose entries are more than one path.
func ReadAs[T any](ctx context.Context, name string, stdin io.Reader, nul bool, entry func(string) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		source := stdin
		label := "standard input"
		if name != "-" {
			file, err := Open(ctx, name)
			if err != nil {
				yield(*new(T), err)
				return
			}
			defer file.Close()
			source = file
			label = name
		}
		r, w := io.Pipe()
		defer r.Close()
		defer context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })()
		go func() {
			_, err := io.Copy(w, source)
			w.CloseWithError(err)
		}()
		for p, err := range parse(r, label, nul, entry) {
			err = cmp.Or(context.Cause(ctx), err)
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// parse takes a NUL-separated list byte for byte. A list of lines may have a
// byte order mark, any kind of line end and blank lines.
func parse[T any](r io.Reader, name string, nul bool, entry func(string) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		unit := "entry"
		split := SplitNUL
		if !nul {
			r = config.Text(r)
			unit = "line"
			split = splitLines
		}
		scanner := bufio.NewScanner(r)
		scanner.Split(split)
		n := 1
		refuse := func(err error) { yield(*new(T), fail.As(fail.ErrUsage, "%s, %s %d: %w", name, unit, n, err)) }
		for ; scanner.Scan(); n++ {
			if text := scanner.Text(); text == "" || (!nul && strings.Trim(text, " \t") == "") {
				continue
			} else if p, err := entry(text); err != nil {
				refuse(err)
				return
			} else if !yield(p, nil) {
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			refuse(errors.New("too long for a path"))
		} else if err != nil {
			refuse(err)
		}
	}
}

// SplitNUL is a [bufio.SplitFunc] for a NUL-separated list.
func SplitNUL(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.IndexByte(data, 0)
	switch {
	case end >= 0:
		return end + 1, data[:end], nil
	case !atEOF || len(data) == 0:
		return 0, nil, nil
	case bytes.ContainsRune(data, '\n'):
		return 0, nil, errors.New("has line ends and no closing NUL: leave out -0 for a list of lines")
	}
	return len(data), data, nil
}

func splitLines(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.IndexAny(data, "\r\n\x00")
	switch {
	case end < 0 && atEOF && len(data) > 0:
		return len(data), data, nil
	case end < 0, data[end] == '\r' && end == len(data)-1 && !atEOF:
		return 0, nil, nil
	case data[end] == 0:
		return 0, nil, errors.New("holds a NUL byte: give -0 for a NUL-separated list, or save it as UTF-8")
	case bytes.HasPrefix(data[end:], []byte("\r\n")):
		return end + 2, data[:end], nil
	default:
		return end + 1, data[:end], nil
	}
}
