package dropped

import (
	"archive/tar"
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	// rewriteSuffix ends the name of a tar's unfinished replacement.
	rewriteSuffix = ".new"
	// retryEvery keeps a tar that can't be rewritten from being read all the time.
	retryEvery = time.Minute
)

// An Eraser takes the files that have been taken down out of a data folder's tars. It is for one goroutine.
type Eraser struct {
	Dir  string
	Room func() int64 // how many more bytes the folder may take

	checked map[string]check
}

// A check is the outcome of applying some orders to a tar.
type check struct {
	tar    fs.FileInfo
	orders object.ID
	at     time.Time
	err    error
}

func (c check) holdsFor(now fs.FileInfo, orders object.ID) bool {
	unchanged := os.SameFile(c.tar, now) && c.tar.ModTime().Equal(now.ModTime())
	return unchanged && c.orders == orders && (c.err == nil || time.Since(c.at) < retryEvery)
}

// Erase fails while any tar may still have such a file. It reads a tar again only if that or the orders have changed.
func (e *Eraser) Erase(ctx context.Context, orders trust.SignedTakedowns) (failures error) {
	for _, unfinished := range glob(e.Dir, pattern+rewriteSuffix) {
		failures = errors.Join(failures, os.Remove(unfinished))
	}
	checked := map[string]check{}
	for _, name := range Tars(e.Dir) {
		info, err := os.Stat(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		c := e.checked[name]
		if sum := object.Sum(orders.Note); !c.holdsFor(info, sum) {
			err = e.eraseFrom(ctx, name, takedown.Of(orders.Orders))
			c = check{tar: info, orders: sum, at: time.Now(), err: err}
		}
		checked[name] = c
		if c.err != nil {
			failures = errors.Join(failures, fmt.Errorf("move %s away, since it may have such a file: %w", name, c.err))
		}
	}
	e.checked = checked
	return failures
}

func (e *Eraser) eraseFrom(ctx context.Context, name string, withdrawn takedown.Set) error {
	forbidden := map[string]bool{}
	var rest int64
	err := readTar(ctx, name, func(header *tar.Header, content io.Reader) error {
		sum := sha256.New()
		if _, err := io.Copy(sum, content); err != nil {
			return err
		}
		if header.Size > 0 && withdrawn.Forbids(object.ID(sum.Sum(nil))) {
			forbidden[header.Name] = true
		} else {
			rest += entryOverhead + header.Size
		}
		return nil
	})
	if err != nil || len(forbidden) == 0 {
		return err
	}
	if rest > max(0, e.Room()) {
		return fmt.Errorf("to write the rest again needs %v free", units.Bytes(rest))
	}
	return writeTar(name, rewriteSuffix, func(archive *tar.Writer) error {
		return readTar(ctx, name, func(header *tar.Header, content io.Reader) error {
			if forbidden[header.Name] {
				return nil
			}
			if err := archive.WriteHeader(header); err != nil {
				return err
			}
			_, err := io.Copy(archive, content)
			return err
		})
	})
}

func readTar(ctx context.Context, name string, each func(*tar.Header, io.Reader) error) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	archive := tar.NewReader(bufio.NewReader(file))
	for ctx.Err() == nil {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := each(header, archive); err != nil {
			return err
		}
	}
	return ctx.Err()
}
