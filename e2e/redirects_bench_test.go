package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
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

// redirectScript has 100,000 clients ask for files by Zipf popularity, and counts the answers that aren't redirects.
const redirectScript = `
local threads = {}
function setup(thread) table.insert(threads, thread) end
function init() wrong = 0; math.randomseed(os.time()) end
function request()
	local i, client = (math.floor(%[1]d ^ math.random()) * 7919) %% %[1]d, math.random(100000)
	return string.format("GET /pool/%%03d/source%%d/package%%d_1.0-1_amd64.deb HTTP/1.1\r\nHost: dl\r\nUser-Agent: Debian APT-HTTP/1.3\r\nX-Forwarded-For: 10.%%d.%%d.%%d\r\n\r\n",
		i %% 400, i %% 80000, i, client / 65536, client / 256 %% 256, client %% 256)
end
function response(status, headers)
	if status ~= 302 or not headers["Location"]:find("/v/%%d+/pool/") then wrong = wrong + 1 end
end
function done(summary, latency)
	print(string.format("RESULT %%d %%d %%d", summary.requests * 1e6 / summary.duration, latency:percentile(99), threads[1]:get("wrong") * 1e6 / summary.requests))
end
`

// BenchmarkRedirects drives a redirector with wrk. Three stores, of which two are behind, stand for the mirrors.
// REDIRECTOR_CORES and WRK_CORES place those programs, as for taskset -c. Run it with -benchtime 3x.
func BenchmarkRedirects(b *testing.B) {
	repo, files := testrepo.New(b), testrepo.Files{}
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

	dir, addr := b.TempDir(), testport.Addr(b, "127.0.0.1")
	door := exec.Command("taskset", "-c", cmp.Or(os.Getenv("REDIRECTOR_CORES"), "0,1"), binDir+"/slipway", "redirector", "--repo", repo.File(), "--state", dir, "--listen", addr)
	door.Stderr = b.Output()
	must(door, door.Start())
	defer func() { _, _ = door.Process.Signal(syscall.SIGTERM), door.Wait() }()
	testcluster.Eventually(b, func() error {
		response, err := http.Get("http://" + addr + "/-/latest")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	must(dir, os.WriteFile(dir+"/load.lua", fmt.Appendf(nil, redirectScript, benchFiles), 0o644))
	load := func(length time.Duration) (perSecond, p99 float64) {
		var notRedirected float64
		out := must(exec.Command("taskset", "-c", cmp.Or(os.Getenv("WRK_CORES"), "2"), "wrk", "-t1", "-c64", "-d", fmt.Sprint(length.Seconds()), "-s", dir+"/load.lua", "http://"+addr).Output())
		_, result, _ := strings.Cut(string(out), "RESULT")
		must(fmt.Sscan(result, &perSecond, &p99, &notRedirected))
		b.Logf("%.0f a second, p99 %.1f ms, %.3f%% not redirected", perSecond, p99/1e3, notRedirected/1e4)
		return perSecond, p99
	}
	load(40 * time.Second) // which fetches most of the manifest
	for b.Loop() {
		perSecond, p99 := load(10 * time.Second)
		b.ReportMetric(perSecond, "redirects/s")
		b.ReportMetric(p99/1e3, "p99-ms")
	}
	peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", door.Process.Pid))))
	b.ReportMetric(must(strconv.ParseFloat(string(peak[1]), 64))/1024, "peak-MiB")
}
