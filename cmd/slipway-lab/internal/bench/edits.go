package bench

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

// EditOptions says which edits to count the bytes of. Of Options it uses Binary,
// Rows, Repeat, Scratch and Out.
type EditOptions struct {
	Options
	Packages string   // an uncompressed Packages file
	Folders  []string // the states of the "folders" row, in order
	Seed     uint64
	Rate     units.Rate // of the mirror's link; zero for no limit
}

// A folder is files by their paths.
type folder map[string][]byte

// An editor returns a folder's first state, and with each further call the next.
type editor func(context.Context) (folder, error)

type editRow struct {
	name  string
	start func(EditOptions) (editor, error)
}

var editRows = []editRow{
	{"plain", indexRow("Packages", filterBy("cat"))},
	{"gzip", indexRow("Packages.gz", filterBy("gzip", "-9n"))},
	{"zlib", indexRow("Packages.gz", filterBy("python3", "-c", "import gzip,sys; sys.stdout.buffer.write(gzip.compress(sys.stdin.buffer.read(), 6))"))},
	{"go", indexRow("Packages.gz", goGzip)},
	{"pigz", indexRow("Packages.gz", filterBy("pigz", "-n", "-p4"))},
	{"libdeflate", indexRow("Packages.gz", filterBy("libdeflate-gzip", "-c"))},
	{"rsyncable", indexRow("Packages.gz", filterBy("gzip", "-9n", "--rsyncable"))},
	{"xz", indexRow("Packages.xz", filterBy("xz", "-T1"))},
	{"sqlite", sqliteRow},
	{"rebuilt", packagesRow(false)},
	{"new-names", packagesRow(true)},
	{"noise", noiseRow},
	{"folders", foldersRow},
}

// EditRows returns the names of the edits.
func EditRows() (names []string) {
	for _, r := range editRows {
		names = append(names, r.name)
	}
	return names
}

// RunEdits prints, for each edit, the bytes that cross one mirror's link, headers
// and all. It checks every file that the mirror then serves.
func RunEdits(ctx context.Context, hub *network.Hub, o EditOptions) error {
	origin, err := hub.AddHost(ctx, 0)
	if err != nil {
		return err
	}
	host, err := hub.AddHost(ctx, 1)
	if err != nil {
		return err
	}
	if o.Rate > 0 {
		if err := host.Shape(ctx, o.Rate, o.Rate/2); err != nil {
			return err
		}
	}
	b := &bench{Options: o.Options, hub: hub, origin: origin, dir: o.Scratch}
	for _, r := range editRows {
		if !o.wants(r.name) {
			continue
		}
		next, err := r.start(o)
		if err == nil {
			err = b.withRepository(ctx, r.name, time.Hour, func(s *slipway, ctx context.Context) error { return s.countEdits(ctx, r.name, host, next) })
		}
		if err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	return nil
}

// placeMirror puts the mirror behind a host's link.
func (s *slipway) placeMirror(host *network.Host) {
	address := host.Addr.String() + ":8080"
	s.mirror.URL = "http://" + address
	s.mirror.Command = s.reader(host.Do).Command("mirror", "--listen", address, "--data", s.mirror.Data)
	s.web = clientAt(host) // which keeps the lab's own reads off the link
}

func (s *slipway) countEdits(ctx context.Context, name string, host *network.Host, next editor) error {
	s.placeMirror(host)
	dir := filepath.Join(s.home, "folder")
	var received []uint64
	var acknowledged, served []time.Duration
	for edit := range s.Repeat + 1 {
		files, err := next(ctx)
		if err != nil {
			return err
		}
		if err := errors.Join(emptyWorkingCopy(dir), files.write(dir)); err != nil {
			return err
		}
		bytes, times, err := s.countPublish(ctx, host, dir)
		if err == nil {
			err = s.checkServed(ctx, files)
		}
		if err != nil {
			return err
		}
		if edit > 0 {
			received = append(received, bytes)
			acknowledged = append(acknowledged, times[0])
			served = append(served, times[1])
		}
	}
	middle := len(received) / 2
	slices.Sort(acknowledged)
	slices.Sort(served)
	_, err := fmt.Fprintf(s.Out, "%-11s received %s; acknowledged in %s, served %s later\n", name, spread(received, humanize.Bytes),
		formatTime(acknowledged[middle]), formatTime(served[middle]))
	return err
}

// emptyWorkingCopy spares the token, without which a publish may delete nothing.
func emptyWorkingCopy(dir string) error {
	paths, err := filepath.Glob(filepath.Join(dir, "[^.]*"))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// countPublish returns what the mirror received for a publish, and the times to
// acknowledge it and then to serve it.
func (s *slipway) countPublish(ctx context.Context, host *network.Host, dir string) (received uint64, times [2]time.Duration, err error) {
	before, err := host.Received()
	if err != nil {
		return 0, times, err
	}
	published, err := s.publishing(ctx, s.cluster.Command("publish", dir, "--allow-mass-delete"))
	if err != nil {
		return 0, times, err
	}
	updated, err := timed(func() error { return s.await(ctx, s.mirror) })
	if err != nil {
		return 0, times, err
	}
	delay.For(ctx, time.Second) // for a patch that it fetches only to pass on
	after, err := host.Received()
	return after - before, [2]time.Duration{published.took, updated.took}, err
}

func clientAt(host *network.Host) *http.Client {
	dial := func(ctx context.Context, kind, address string) (conn net.Conn, err error) {
		err = host.Do(func() error {
			conn, err = new(net.Dialer).DialContext(ctx, kind, address)
			return err
		})
		return conn, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial}}
}

func (s *slipway) checkServed(ctx context.Context, files folder) error {
	for path, want := range files {
		got, err := cluster.Get(ctx, s.web, s.url(s.mirror, path))
		if err != nil {
			return err
		}
		if !bytes.Equal(got, want) {
			return fmt.Errorf("the mirror gave wrong bytes for %s", path)
		}
	}
	return nil
}

func (f folder) write(dir string) error {
	for path, content := range f {
		path = filepath.Join(dir, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

type filter func(context.Context, []byte) ([]byte, error)

func filterBy(args ...string) filter {
	return func(ctx context.Context, input []byte) ([]byte, error) {
		c := command(args[0], args[1:]...)
		c.Stdin = bytes.NewReader(input)
		output, err := c.Output(ctx)
		return []byte(output), err
	}
}

func goGzip(_ context.Context, input []byte) ([]byte, error) {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write(input)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

func indexRow(name string, compress filter) func(EditOptions) (editor, error) {
	return func(o EditOptions) (editor, error) {
		original, err := os.ReadFile(o.Packages)
		state := standin.State{Seed: o.Seed, Files: 1000, Bytes: 1e7, IndexSize: 1e5} // only its edits are used
		return func(ctx context.Context) (folder, error) {
			state.Small++
			text, err := state.Tree().EditPackages(original)
			if err != nil {
				return nil, err
			}
			file, err := compress(ctx, text)
			return folder{name: file}, err
		}, err
	}
}

// sqliteEdit puts a Packages file in a database if that is empty, and otherwise edits 30 rows.
const sqliteEdit = `
import random, sqlite3, sys
path, packages, seed = sys.argv[1:]
random.seed(seed)
db = sqlite3.connect(path)
db.execute("create table if not exists packages (name text, hash text, stanza text)")
db.execute("create index if not exists hashes on packages (hash)")
count, = db.execute("select count(*) from packages").fetchone()
if count == 0:
    stanzas = open(packages, encoding="utf-8").read().strip().split("\n\n")
    db.executemany("insert into packages values (?, ?, ?)", [(s.split()[1], random.randbytes(8).hex(), s) for s in stanzas])
for row in random.sample(range(1, count + 1), min(count, 30)):
    db.execute("update packages set hash = ?, stanza = stanza || '+b1' where rowid = ?", (random.randbytes(8).hex(), row))
db.commit()
`

func sqliteRow(o EditOptions) (editor, error) {
	path := filepath.Join(o.Scratch, "index.sqlite")
	return func(ctx context.Context) (folder, error) {
		o.Seed++
		if _, err := command("python3", "-c", sqliteEdit, path, o.Packages, fmt.Sprint(o.Seed)).Output(ctx); err != nil {
			return nil, err
		}
		file, err := os.ReadFile(path)
		return folder{"index.sqlite": file}, err
	}, nil
}

func newNoise(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

// packagesRow is 8,000 packages, 105 MB, with 16 bytes of each changed.
func packagesRow(rename bool) func(EditOptions) (editor, error) {
	return func(o EditOptions) (editor, error) {
		noise := newNoise(o.Seed)
		random := rand.New(noise)
		packages := make([][]byte, 8000)
		for i := range packages {
			packages[i] = make([]byte, 1000+int(random.ExpFloat64()*12_000))
			_, _ = noise.Read(packages[i]) // it can't fail
		}
		revision := 1
		return func(context.Context) (folder, error) {
			files := folder{}
			for i, content := range packages {
				_, _ = noise.Read(content[random.IntN(len(content)-16):][:16])
				files[fmt.Sprintf("pool/%d/package%d_1.0-%d_amd64.deb", i%26, i, revision)] = content
			}
			if rename {
				revision++
			}
			return files, nil
		}, nil
	}
}

// noiseRow is what no patch can help with, and none may slow.
func noiseRow(o EditOptions) (editor, error) {
	noise := newNoise(o.Seed)
	return func(context.Context) (folder, error) {
		content := make([]byte, 10e6)
		_, err := noise.Read(content)
		return folder{"catalog": content}, err
	}, nil
}

func foldersRow(o EditOptions) (editor, error) {
	if len(o.Folders) <= o.Repeat {
		return nil, fmt.Errorf("%d edits take %d folders", o.Repeat, o.Repeat+1)
	}
	return func(context.Context) (folder, error) {
		root := os.DirFS(o.Folders[0])
		o.Folders = o.Folders[1:]
		files := folder{}
		return files, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				files[path], err = fs.ReadFile(root, path)
			}
			return err
		})
	}, nil
}
