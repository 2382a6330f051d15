package e2e

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const (
	benchFiles   = 2_000_000
	benchMirrors = 600
)

func benchPath(i int) string {
	return fmt.Sprintf("pool/%03d/source%d/package%d_1.0-1_amd64.deb", i%400, i%80_000, i)
}

// benchRepo returns the repo.toml of a large fleet. Three stores, of which two are behind, stand for the mirrors.
// testdata/redirectload knows what the files are.
func benchRepo(b *testing.B) string {
	repo, files := testrepo.New(b), testrepo.Files{"dists/InRelease": "1"}
	stores := []*testrepo.Server{repo.NewMirror(), repo.NewMirror(), repo.NewMirror()}
	for i := range benchFiles {
		files[benchPath(i)] = strconv.Itoa(i % 1000)
	}
	for behind := range stores {
		repo.Publish(files, stores[behind:]...)
		files = testrepo.Files{}
		for i := behind; i < benchFiles; i += 199 {
			files[benchPath(i)] = "rebuilt"
		}
	}
	var listed []*testrepo.Server
	for i := range benchMirrors {
		listed = append(listed, stores[min(i%6, 2)].Alias())
	}
	repo.List(listed...)
	return repo.File()
}

// A benchDoor is a redirector, and the program that loads it.
type benchDoor struct {
	repo, dir, addr string
	running         *exec.Cmd
}

// start stops the last one, and returns how long the port was then closed.
func (d *benchDoor) start(b *testing.B) time.Duration {
	d.stop()
	began := time.Now()
	d.running = exec.Command("taskset", "-c", cmp.Or(os.Getenv("REDIRECTOR_CORES"), "0,1"), binDir+"/slipway", "redirector", "--repo", d.repo, "--state", d.dir, "--listen", d.addr)
	must(d, d.running.Start())
	testcluster.Eventually(b, func() error {
		conn, err := net.Dial("tcp", d.addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return time.Since(began)
}

func (d *benchDoor) stop() {
	if d.running != nil {
		_, _ = d.running.Process.Signal(syscall.SIGTERM), d.running.Wait()
	}
}

// awaitManifest returns once no more of it is being fetched.
func (d *benchDoor) awaitManifest() {
	for last, now := -1, 0; last != now; last, now = now, len(must(filepath.Glob(d.dir+"/redirector/*/cache/objects/*"))) {
		time.Sleep(2 * time.Second)
	}
}

func (d *benchDoor) load(b *testing.B, args ...string) {
	load := exec.Command("taskset", append([]string{"-c", cmp.Or(os.Getenv("LOAD_CORES"), "2"), binDir + "/redirectload", "-address", d.addr, "-files", strconv.Itoa(benchFiles)}, args...)...)
	load.Stderr = b.Output()
	out := string(must(load.Output()))
	b.Log(out)
	figures := regexp.MustCompile(`all: .* p99 (\S+) .* (\d+) a second, .* (\d+) wrong`).FindStringSubmatch(out)
	if figures[3] != "0" {
		b.Error("some answers were wrong")
	}
	peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", d.running.Process.Pid))))
	b.ReportMetric(must(strconv.ParseFloat(figures[1], 64)), "p99-ms")
	b.ReportMetric(must(strconv.ParseFloat(figures[2], 64)), "requests/s")
	b.ReportMetric(must(strconv.ParseFloat(string(peak[1]), 64))/1024, "peak-MiB")
}

// BenchmarkRedirects asks a redirector for packages, 25,000 times a second unless it says otherwise.
// REDIRECTOR_CORES and LOAD_CORES place those programs, as for taskset -c. Run it with -benchtime 1x.
func BenchmarkRedirects(b *testing.B) {
	must(exec.Command("go", "build", "-o", binDir, "./testdata/redirectload").Output())
	d := &benchDoor{repo: benchRepo(b), dir: b.TempDir(), addr: testport.Addr(b, "127.0.0.1")}
	defer d.stop()
	d.start(b)
	b.Run("empty-disk", func(b *testing.B) { d.load(b, "-rate", "8000", "-for", "10s") })
	d.awaitManifest()
	b.Run("restarted", func(b *testing.B) {
		b.ReportMetric(d.start(b).Seconds(), "closed-s")
		d.load(b, "-for", "10s", "-step", "2s")
	})
	b.Run("steady", func(b *testing.B) {
		d.load(b, "-rate", "12000", "-for", "12s", "-updates", "1") // so that most clients have a visit
		d.load(b, "-for", cmp.Or(os.Getenv("STEADY_FOR"), "60s"))
	})
	b.Run("saturated", func(b *testing.B) { d.load(b, "-rate", "0", "-connections", "64") })
}
