package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// commands runs the readers' commands on the whole tree, and verifies the mirror.
func (s *slipway) commands(ctx context.Context) error {
	if err := s.checkout(ctx); err != nil {
		return err
	}
	_, _, c, err := s.step(ctx, s, s.publish)
	if err != nil {
		return err
	}
	if err := s.listing(ctx, "diff", len(c.files), "diff", fmt.Sprint(s.head-1), fmt.Sprint(s.head)); err != nil {
		return err
	}
	if err := s.listing(ctx, "ls -R", countEntries(s.source.now.Tree()), "ls", "-R"); err != nil {
		return err
	}
	s.mirror.Stop(stopGrace)
	verified, err := measure(ctx, s.cluster.Command("verify", "--data", s.mirror.Data), io.Discard)
	if err != nil {
		return err
	}
	s.report("verify", []cost{verified})
	return s.await(ctx, s.mirror)
}

// checkout makes a working copy from the mirror, updates it, and checks every byte.
func (s *slipway) checkout(ctx context.Context) (err error) {
	dir := filepath.Join(s.home, "checkout")
	defer func() { err = errors.Join(err, removeTree(dir)) }()
	checkout := s.reader(nil).Command("checkout", dir, "--mirror", s.mirror.URL)
	first, err := s.reaching(ctx, checkout)
	if err != nil {
		return err
	}
	if _, _, _, err := s.step(ctx, s, s.publish); err != nil {
		return err
	}
	second, err := s.reaching(ctx, checkout)
	if err != nil {
		return err
	}
	files, err := standin.CheckDir(ctx, dir)
	err = errors.Join(err, checkFolder(dir, []standin.File{s.source.now.Tree().Serial()}))
	if err == nil {
		s.report("checkout", []cost{first}, fmt.Sprint(files, " files identical"))
		s.report("checkout again", []cost{second})
	}
	return err
}

// listing times a new client's command that must print so many lines.
func (s *slipway) listing(ctx context.Context, name string, lines int, args ...string) error {
	var printed lineCounter
	used, err := measure(ctx, s.reader(nil).Command(append(args, "--mirror", s.mirror.URL)...), &printed)
	if err != nil {
		return err
	}
	if int(printed) != lines {
		return fmt.Errorf("%s printed %d lines, not %d", name, printed, lines)
	}
	s.report(name, []cost{used})
	return nil
}

type lineCounter int

func (c *lineCounter) Write(p []byte) (int, error) {
	*c += lineCounter(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}

// countEntries counts a tree's files, symlinks and folders.
func countEntries(tree *standin.Tree) (count int) {
	folders := map[string]bool{".": true}
	for f := range tree.All() {
		count++
		for dir := filepath.Dir(f.Path); !folders[dir]; dir = filepath.Dir(dir) {
			folders[dir] = true
			count++
		}
	}
	return count
}
