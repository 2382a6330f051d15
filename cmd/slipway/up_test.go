package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/operate/localcluster"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func portsFree(first, count int) (err error) {
	for port := range count {
		err = errors.Join(err, testport.Vacant(first+port))
	}
	return err
}

func TestUpResumesAndLeavesNoOrphans(t *testing.T) {
	t.Parallel()
	const ports = 4
	dir, port := t.TempDir(), testport.Reserve(t, ports)
	command := func(args ...string) *exec.Cmd {
		cmd := exec.Command("slipway", args...)
		cmd.Dir, cmd.Stderr = dir, t.Output()
		cmd.Env = append(os.Environ(), "SLIPWAY_MARK_DIR="+dir, "SLIPWAY_REPO=repo.toml", "SLIPWAY_KEY=admin.key", "SLIPWAY_STATE=state", "GORACE="+promptExit)
		return cmd
	}
	want := func(code int, text string, args ...string) {
		t.Helper()
		cmd := command(args...)
		cmd.Stderr = nil
		if printed, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(printed), text) {
			t.Fatalf("%q: %v: %s", args, cmd.ProcessState, printed)
		}
	}
	up := func(version uint64, args ...string) *exec.Cmd {
		t.Helper()
		cmd := command(append([]string{"up", "--json", "--data", ".", "--mirrors", "1", "--timeout", testcluster.Timeout.String()}, args...)...)
		printed, err := cmd.StdoutPipe()
		if err = errors.Join(err, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
		var cluster localcluster.Cluster
		if err := json.NewDecoder(printed).Decode(&cluster); err != nil || cluster.Version != version {
			t.Fatalf("%+v, %v", cluster, err)
		}
		if got, err := wire.NewClient(cluster.Redirector, http.DefaultClient).Status(t.Context()); err != nil || got.Role != "redirector" {
			t.Fatalf("its redirector says %+v, %v", got, err)
		}
		return cmd
	}

	first := up(1, "--origins", "1", "--port", fmt.Sprint(port))
	want(1, "running already", "up", "--data", ".")
	want(2, "keys would be published", "up", ".", "--data", "inside")
	want(2, "would be lost", "init", ".", "--origin", "127.0.0.1:1")
	want(2, "overlap", "init", "other", "--origin", "127.0.0.1:1", "--origin", "127.0.0.1:2", "--origin", "127.0.0.1:5")
	want(2, "one, three or five", "init", "other", "--origin", "127.0.0.1:1", "--origin", "127.0.0.1:3")
	want(0, "granted", "grant", "publisher", "docs", "--prefix", "docs", "-o", "docs.key")
	want(2, "would be lost", "grant", "publisher", "other", "-o", "admin.key")
	want(2, "leaves the tree", "grant", "publisher", "other", "--prefix", "../x", "-o", "other.key")
	want(3, "already has a key", "grant", "mirror", "docs", "-o", "other.key")
	want(1, "needs admin.key", "revoke", "docs", "--key", "docs.key")
	want(0, "revoked", "revoke", "docs")
	want(4, "nobody", "revoke", "nobody")
	want(2, "only member", "member", "remove", fmt.Sprint("127.0.0.1:", port))
	want(0, "key list 2", "rotate")
	want(0, "current", "status", "--wait", "1")
	for _, secret := range []string{"admin.key", "root.key", "docs.key", "origin-0.toml"} {
		if info, err := os.Stat(filepath.Join(dir, secret)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", secret, info, err)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "other.key")); err == nil {
		t.Error("a refused grant left its key")
	}
	if err := errors.Join(first.Process.Signal(syscall.SIGTERM), first.Wait(), portsFree(port, ports)); err != nil {
		t.Fatal(err)
	}
	want(6, "no origin node answers", "status", "--timeout", "10ms")

	if err := os.WriteFile(filepath.Join(dir, "sample", "new"), []byte("new file"), 0o644); err != nil {
		t.Fatal(err)
	}
	second := up(2)
	want(0, "new file", "cat", "new")
	if runtime.GOOS == "linux" {
		_ = second.Process.Kill()
		testcluster.Eventually(t, func() error { return portsFree(port, ports) })
	}
}
