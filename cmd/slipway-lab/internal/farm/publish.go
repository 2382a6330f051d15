package farm

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

const (
	smallFile   = 20_000
	fixFile     = 1_000_000
	stagedFile  = 3_000_000
	routineFile = 10_000_000
	// patience is how long a publish, or a node that is behind, may take before the run fails.
	patience = 5 * time.Minute

	exitUnavailable, exitUnknown = 6, 8
)

// A file is what a path must hold.
type file struct {
	path string
	sum  [sha256.Size]byte
}

// An ack is an acknowledged publish.
type ack struct {
	start, end time.Time
	version    uint64
	files      []file // that it added: all, or a sample of very many
	reruns     int
}

// noise returns bytes that follow from the seed and a path.
func (f *farm) noise(path string, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, f.Seed, path))).Read(content) // which can't fail
	return content
}

// archive returns a tar of new files, and up to 2,000 of them to check.
func (f *farm) archive(size int, paths ...string) (_ []byte, files []file) {
	var buffer bytes.Buffer
	w := tar.NewWriter(&buffer) // writing to memory can't fail
	for i, path := range paths {
		content := f.noise(path, size)
		_ = w.WriteHeader(&tar.Header{Name: path, Mode: 0o644, Size: int64(size)})
		_, _ = w.Write(content)
		if i%max(1, len(paths)/1000) == 0 {
			files = append(files, file{path, sha256.Sum256(content)})
		}
	}
	_ = w.Close()
	return buffer.Bytes(), files
}

// publish has a builder add a new file to its own folder.
func (f *farm) publish(ctx context.Context, builder string, size int) (sample.Seconds, error) {
	archive, files := f.archive(size, fmt.Sprintf("farm/%s/%d.pkg", builder, f.serial.Add(1)))
	return f.run(ctx, builder, files, archive, "--tar", "-")
}

// cliOf gives each builder its own state folder.
func (f *farm) cliOf(builder string) cluster.CLI {
	cli := f.cluster.CLI
	cli.State = filepath.Join(f.dir, "states", builder)
	return cli
}

// run times a publish up to its acknowledgement. It runs the command again where the manual says to.
func (f *farm) run(ctx context.Context, builder string, files []file, stdin []byte, args ...string) (sample.Seconds, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cmd := f.cliOf(builder).Command(append([]string{"publish"}, args...)...)
	for a := (ack{start: time.Now(), files: files}); ; a.reruns++ {
		cmd.Stdin = bytes.NewReader(stdin)
		output, err := cmd.Output(ctx)
		a.end = time.Now()
		if code := cluster.ExitCode(err); code == exitUnavailable || code == exitUnknown {
			continue
		}
		if err != nil {
			return 0, err
		}
		if a.version, err = strconv.ParseUint(strings.TrimSpace(output), 10, 64); err != nil {
			return 0, err
		}
		f.mu.Lock()
		f.acked = append(f.acked, a)
		f.mu.Unlock()
		return sample.Of(a.end.Sub(a.start)), nil
	}
}

// reruns counts the commands that failed and were run again.
func (f *farm) reruns() (total int) {
	for _, a := range f.acked {
		total += a.reruns
	}
	return total
}
