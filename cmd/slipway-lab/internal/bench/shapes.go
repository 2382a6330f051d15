package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// numbered lists file(0) to file(n-1).
func numbered(n int, file func(i int) standin.File) iter.Seq[standin.File] {
	return func(yield func(standin.File) bool) {
		for i := range n {
			if !yield(file(i)) {
				return
			}
		}
	}
}

// spread times a publish and then the mirror's update, and checks some of its files there.
func (s *slipway) spread(ctx context.Context, name string, publish func() (cost, error), some ...standin.File) error {
	s.mirror.Pause()
	published, err := publish()
	if err != nil {
		return err
	}
	updated, err := s.update(ctx, change{})
	if err == nil {
		err = check(ctx, s, some)
	}
	if err == nil {
		s.report(name, []cost{published}, "then the mirror "+formatTime(updated.took))
	}
	return err
}

func (s *slipway) wide(ctx context.Context) (err error) {
	const count = 500_000
	tree := s.Tree.Tree()
	dir := filepath.Join(s.Scratch, "wide")
	defer func() { err = errors.Join(err, removeTree(dir)) }()
	folder := "flat"
	revision := 0
	file := func(i int) standin.File {
		return tree.Noise(fmt.Sprintf("%s/package-%d.pkg", folder, i), 1000, revision*count+i)
	}
	publish := func(name string, edit error) error {
		if edit != nil {
			return edit
		}
		return s.spread(ctx, name, func() (cost, error) {
			return s.publishing(ctx, s.cluster.Command("publish", dir, "--allow-mass-delete"))
		}, file(0))
	}
	write := func(n int) error {
		revision++
		return standin.WriteDir(ctx, dir, numbered(n, file))
	}

	if err := publish("wide import", write(count)); err != nil {
		return err
	}
	if err := errors.Join(s.listing(ctx, "wide ls", count, "ls", folder), s.page(ctx, folder, count)); err != nil {
		return err
	}
	if err := publish("wide one changed", write(1)); err != nil {
		return err
	}
	if err := publish("wide all changed", write(count)); err != nil {
		return err
	}
	if err := s.listing(ctx, "wide diff", count, "diff", fmt.Sprint(s.head-1), fmt.Sprint(s.head)); err != nil {
		return err
	}
	folder = "moved"
	return publish("wide renamed", os.Rename(filepath.Join(dir, "flat"), filepath.Join(dir, folder)))
}

// page times the HTTP listing of a folder of packages.
func (s *slipway) page(ctx context.Context, folder string, count int) error {
	var page []byte
	used, err := timed(func() (err error) {
		page, err = cluster.Get(ctx, s.web, s.url(s.mirror, folder+"/"))
		return err
	})
	if err != nil {
		return err
	}
	if links := bytes.Count(page, []byte(`.pkg"`)); links != count {
		return fmt.Errorf("the listing has %d links, not %d", links, count)
	}
	s.report("wide listing", []cost{used}, fmt.Sprint(len(page)/1e6, " MB"))
	return nil
}

func (s *slipway) huge(ctx context.Context) error {
	const size, piece = 5_000_000_000, 64 << 10
	f := s.Tree.Tree().Noise("image", size, 0)
	if err := s.spread(ctx, "huge import", func() (cost, error) { return s.publishStream(ctx, slices.Values([]standin.File{f})) }); err != nil {
		return err
	}
	ranges, err := repeat(1000, func() (cost, error) {
		from := rand.Int64N(size - piece)
		return fetch(ctx, s.web, s.url(s.mirror, f.Path), f.Range(from, piece), "Range", fmt.Sprintf("bytes=%d-%d", from, from+piece-1))
	})
	if err != nil {
		return err
	}
	s.report("huge range", ranges)

	want := crc32.NewIEEE()
	if _, err := f.WriteTo(want); err != nil {
		return err
	}
	readers := []process.Command{s.reader(nil).Command("cat", f.Path, "--mirror", s.mirror.URL), command("curl", "-sf", s.url(s.mirror, f.Path))}
	for i, name := range []string{"huge cat", "huge by curl"} {
		got := crc32.NewIEEE()
		used, err := measure(ctx, readers[i], got)
		if err != nil || got.Sum32() != want.Sum32() {
			return errors.Join(fmt.Errorf("%s gave wrong bytes", name), err)
		}
		s.report(name, []cost{used})
	}
	return nil
}

func (s *slipway) duplicates(ctx context.Context) error {
	const count, distinct, size = 200_000, 100, 20_000
	tree := s.Tree.Tree()
	file := func(i int) standin.File {
		return tree.Noise(fmt.Sprintf("%d/%d", i/1000, i), size, i%distinct)
	}
	publish := func() (cost, error) { return s.publishStream(ctx, numbered(count, file)) }
	if err := s.spread(ctx, "duplicates import", publish, file(0), file(count-1)); err != nil {
		return err
	}
	taken, err := spaceTaken(s.mirror.Data)
	if err != nil {
		return err
	}
	out := filepath.Join(s.home, "checkout")
	used, err := s.reaching(ctx, s.reader(nil).Command("checkout", out, "--mirror", s.mirror.URL))
	err = errors.Join(err, checkFolder(out, slices.Collect(numbered(count, file))))
	if err == nil {
		s.report("duplicates checkout", []cost{used}, fmt.Sprintf("%d MB stored for %d MB", taken/1e6, count*size/1_000_000))
	}
	return err
}
