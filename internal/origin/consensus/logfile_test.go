package consensus

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

func entries(first, last, term uint64) (all []*pb.Entry) {
	for i := first; i <= last; i++ {
		all = append(all, &pb.Entry{Index: &i, Term: &term, Data: []byte("data")})
	}
	return all
}

func newLog(t testing.TB) *logFile {
	log, _, err := openLog(Config{ID: 1, Cluster: "test", Dir: t.TempDir()}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.close() })
	return log
}

// sampleLog returns a log's bytes, and where the disk stood at each size.
func sampleLog(t testing.TB) (data []byte, sizes []int, positions []replica.Position) {
	log := newLog(t)
	sizes, positions = []int{0}, []replica.Position{{}}
	for i, step := range []struct {
		replica.Image
		at replica.Position
	}{
		{replica.Image{HardState: replica.HardState{Term: 1}, Entries: entries(1, 3, 1)}, replica.Position{Term: 1, LastIndex: 3, LastTerm: 1}},
		{replica.Image{HardState: replica.HardState{Term: 2, Vote: 3, Commit: 1}}, replica.Position{Term: 2, Vote: 3, LastIndex: 3, LastTerm: 1}},
		{replica.Image{HardState: replica.HardState{Term: 2, Vote: 3, Commit: 2}, Entries: entries(2, 2, 2)}, replica.Position{Term: 2, Vote: 3, LastIndex: 2, LastTerm: 2}},
	} {
		err := log.write(replica.Write{Image: step.Image, Whole: i == 0})
		if err == nil {
			data, err = os.ReadFile(log.path)
		}
		if err != nil {
			t.Fatal(err)
		}
		data = data[:log.file.Len()]
		sizes, positions = append(sizes, len(data)), append(positions, step.at)
	}
	return data, sizes, positions
}

func TestTornOrDamagedLogReadsAsAnEarlierOne(t *testing.T) {
	data, sizes, positions := sampleLog(t)
	for offset := range len(data) + 1 {
		next, _ := slices.BinarySearch(sizes, offset+1)
		spoiled := map[string][]byte{"cut": data[:offset]}
		if offset == len(data) || data[offset] != 0 {
			spoiled["padded"] = append(slices.Clone(data[:offset]), make([]byte, len(data))...)
		}
		if offset < len(data) {
			flipped := slices.Clone(data)
			flipped[offset] ^= 0x10
			spoiled["flipped"] = flipped
		}
		for how, b := range spoiled {
			contents, err := parseLog(b)
			if got, want := contents.image.Position(), positions[next-1]; err != nil || got != want {
				t.Fatalf("%s at %d: got %+v, %v; want %+v", how, offset, got, err, want)
			}
		}
	}
}

func TestUnknownLogFormatIsRefused(t *testing.T) {
	if _, err := parseLog(appendText(nil, "slipway log 2")); err == nil || !strings.Contains(err.Error(), "slipway log 2") {
		t.Errorf("got %v", err)
	}
}

// deviceFS opens files that a test can then swap for a device.
type deviceFS struct {
	disk.FS
	opened []*struct{ disk.Handle }
}

func (d *deviceFS) Update(path string, perm fs.FileMode) (disk.Handle, error) {
	file, err := d.FS.Update(path, perm)
	d.opened = append(d.opened, &struct{ disk.Handle }{file})
	return d.opened[len(d.opened)-1], err
}

func TestAppendReportsAFullDiskAndAFailedSync(t *testing.T) {
	for path, want := range map[string]error{"/dev/full": syscall.ENOSPC, "/dev/null": syscall.EINVAL} {
		log, files := newLog(t), &deviceFS{FS: disk.OS}
		log.use(files)
		if _, err := os.Stat(path); err != nil {
			testhost.Lacks(t, err)
		}
		device, err := disk.OS.Update(path, 0)
		if err = errors.Join(err, log.replace(replica.Image{})); err != nil {
			t.Fatal(err)
		}
		files.opened[0].Close()
		files.opened[0].Handle = device
		w := replica.Write{Image: replica.Image{Entries: entries(1, 1, 1)}}
		if err := log.write(w); !errors.Is(err, want) {
			t.Errorf("a log on %s gave %v, want %v", path, err, want)
		}
		w.Whole = true
		if err := log.write(w); err != nil {
			t.Errorf("the whole write after it gave %v", err)
		}
	}
}

// FuzzParseLog gives its second input a good checksum, to get past that.
func FuzzParseLog(f *testing.F) {
	data, _, _ := sampleLog(f)
	f.Add(data, replica.Image{Entries: entries(3, 4, 2)}.Append(nil))
	f.Fuzz(func(t *testing.T, start, record []byte) {
		contents, err := parseLog(appendText(slices.Clip(start), string(record)))
		if err != nil {
			return
		}
		image := contents.image
		for i, e := range image.Entries {
			if want := image.Snapshot.GetMetadata().GetIndex() + 1 + uint64(i); e.GetIndex() != want {
				t.Fatalf("entry %d is where %d belongs", e.GetIndex(), want)
			}
		}
	})
}
