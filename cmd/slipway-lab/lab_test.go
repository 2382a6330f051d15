package main

import (
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

// startWatcher watches a server from any free port. It returns the URL of a
// server whose watcher would be on that port.
func startWatcher(t *testing.T, server string) string {
	watcher := &watch.Watcher{Server: server, Log: io.Discard}
	go watcher.Run(t.Context())
	listening := httptest.NewServer(watcher)
	t.Cleanup(listening.Close)
	return fmt.Sprint("http://127.0.0.1:", listening.Listener.Addr().(*net.TCPAddr).Port-watch.PortOffset)
}

// TestCommands runs the built lab against the built product. It checks that
// everything was served and right, never how soon.
func TestCommands(t *testing.T) {
	t.Setenv("CGO_ENABLED", "0") // as it is released
	dir := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", dir, ".", "../slipway").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	shell := func(t *testing.T, script string, env ...string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
		cmd.Dir = dir
		cmd.Env = append(env, "PATH="+dir+":"+os.Getenv("PATH"), "SLIPWAY_STATE=state", "TMPDIR="+dir)
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	report := func(t *testing.T, out string) (r fleet.Report) {
		t.Helper()
		r, err := fleet.ReadReport(filepath.Join(dir, out))
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	wantServed := func(t *testing.T, r fleet.Report, pairs int) {
		t.Helper()
		if headline := r.Lag.Groups[0]; headline.Count != pairs || headline.Never > 0 {
			t.Errorf("%d of %d pairs were never served; want 0 of %d", headline.Never, headline.Count, pairs)
		}
	}

	t.Run("running repository", func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Nodes: 3})
		var servers, watched []string
		for _, node := range c.Nodes[:2] {
			servers = append(servers, "http://"+node.Address)
			watched = append(watched, startWatcher(t, "http://"+node.Address))
		}
		shell(t, `
			slipway-lab tree --seed 1 --files 200 --index 100kB | slipway publish --tar -
			printf '%s 100\n' $SERVERS > mirrors.txt
			printf '%s 100\n' $WATCHED > watched.txt
			slipway-lab lag --mirrors watched.txt --watch-origin=false --change small --count 2 --interval 0 --warm-up 0 --out lag
			slipway-lab load --seed 1 --sessions 200000 --for 1s --out load
			slipway checkout copy
			slipway-lab check copy
			slipway-lab record --seed 1 --for 2s -o history.jsonl
			slipway-lab judge history.jsonl
			slipway-lab plot lag/lag.csv | grep -q p99`,
			"SLIPWAY_REPO="+c.RepoFile, "SLIPWAY_KEY="+c.AdminKey,
			"SERVERS="+strings.Join(servers, " "), "WATCHED="+strings.Join(watched, " "))
		wantServed(t, report(t, "lag"), 4)
		if sessions := report(t, "load").Loads[0]; sessions.Took.Count == 0 || sessions.Bytes == 0 {
			t.Errorf("no session ran: %v", sessions)
		}
	})

	// Seed 1 has three origin nodes, and seed 2 five. The judge discounts the time
	// that a busy machine loses.
	t.Run("faults", func(t *testing.T) {
		if exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "ip", "rule", "add", "ipproto", "tcp", "dport", "1", "blackhole").Run() != nil {
			testhost.Lacks(t, "needs root, namespaces and ip")
		}
		faults := func(flags string) {
			t.Helper()
			out, err := os.MkdirTemp("", "slipway-faults-") // not t.TempDir, since a failure's history must stay
			if err != nil {
				t.Fatal(err)
			}
			shell(t, `slipway-lab faults --out "$OUT" `+flags+`; rm -r "$OUT"`, "OUT="+out)
		}
		faults("--seed 1 --runs 2 --for 12s")
		faults("--drill survivors,backup,backup-expired --parallel 2")
		faults("--stages --seed 3 --for 8s")
		faults("--archive --seed 5 --for 8s")
		faults("--stages --drill backup-folder")
	})

	t.Run("farm", func(t *testing.T) {
		if exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "ip", "tuntap", "add", "mode", "tun").Run() != nil {
			testhost.Lacks(t, "needs root, namespaces, ip and TUN devices")
		}
		// No publish is acknowledged in less than the round trip to the nearer follower.
		shell(t, `
			slipway-lab farm burst failover --seed 1 --burst 4 --behind 2 > farm.txt
			awk '$1 == "burst" && $3 >= 0.08 {far = 1} END {exit !far}' farm.txt`)
	})

	t.Run("shaped fleet", func(t *testing.T) {
		if exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "1mbit", "burst", "4k", "limit", "8k").Run() != nil {
			t.Skip("needs root, namespaces and tc")
		}
		if err := os.WriteFile(filepath.Join(dir, "Packages"), testindex.Text(1, 10_000), 0o644); err != nil {
			t.Fatal(err)
		}
		shell(t, "slipway-lab indexes gzip --lists 2 --repeat 1 --rates 10Mbit --fix 1kB --mirror-cores 1 > indexes.txt; grep -q 'gzip-10Mbit *served after' indexes.txt")

		shell(t, "slipway-lab fleet --seed 1 --mirrors 4 --files 50 --count 1 --warm-up 0 --out fleet")
		r := report(t, "fleet")
		wantServed(t, r, 3)
		if slowest := r.Lag.Groups[0].Max; slowest < 0.75 || r.Cost.Copies < 0.99 {
			t.Errorf("10 MB crossed 100 Mbit/s in %v, with %.2f copies leaving the origin", slowest, r.Cost.Copies)
		}

		if _, err := os.Stat("/dev/net/tun"); err != nil {
			testhost.Lacks(t, "the Internet fleet needs TUN devices")
		}
		// Nothing reaches asia in less than half a round trip, or a round trip and a half if it must be asked for.
		wantFar := func(out string, least float64) {
			r := report(t, out)
			wantServed(t, r, 4)
			i := slices.IndexFunc(r.Lag.Groups, func(g lag.Group) bool { return g.Name == "  in asia" })
			if i < 0 || float64(r.Lag.Groups[i].P50) < least || r.RoundTrips["asia"] < 150*time.Millisecond {
				t.Errorf("%s: asia is missing or near: %v, %v", out, r.RoundTrips, r.Lag.Groups)
			}
		}
		const internet = " --internet --loss 0 --seed 1 --mirrors 5 --files 50 --index 10kB --change small --count 1 --warm-up 0"
		shell(t, "slipway-lab fleet --sessions 3600 --out internet"+internet)
		wantFar("internet", 0.075)

		shell(t, "slipway-lab release-day --loss 0 --seed 1 --mirrors 4 --files 50 --index 10kB --builders 3 --release-files 100 --sessions 7200 --warm-up 0 --interval 2s --fixes-after 1 --outage 1s --out day")
		if day := report(t, "day").Release; day.Builders.Never > 0 || day.HashesRefused == 0 || day.Audited <= 100 {
			t.Errorf("release day left something unchecked:\n%v", day)
		}
		if loads := report(t, "day").Loads; !slices.ContainsFunc(loads, func(l load.Report) bool { return l.Stock && l.Bytes > 0 }) {
			t.Errorf("release day had no stock clients: %v", loads)
		}

		if exec.Command("/usr/bin/python3", "-c", "import libtorrent").Run() != nil {
			t.Skip("the swarm needs python3-libtorrent")
		}
		shell(t, "slipway-lab peer swarm --out swarm"+internet)
		wantFar("swarm", 0.2)
	})
}
