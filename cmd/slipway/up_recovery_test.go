package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/operate/localcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestUpResumesAfterARecoveryThatFindsItsSampleBehind(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), testport.Reserve(t, 3)
	up := func(meanwhile func() error) (cluster localcluster.Cluster) {
		cmd := commandIn(t, dir, "up", "--json", "--data", ".", "--origins", "1", "--mirrors", "0", "--port", fmt.Sprint(port))
		printed, err := cmd.StdoutPipe()
		if err = errors.Join(err, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		if err = json.NewDecoder(printed).Decode(&cluster); err == nil {
			err = meanwhile()
		}
		if err = errors.Join(err, cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
			t.Fatal(err)
		}
		return cluster
	}
	up(func() error {
		other := t.TempDir()
		return errors.Join(os.WriteFile(filepath.Join(other, "f"), nil, 0o644), commandIn(t, dir, "publish", other, "--prefix", "other").Run())
	})
	if out, err := commandIn(t, dir, "recover", "--config", "origin-0.toml", "--data", "origin-0", "--root-key", "root.key").Output(); err != nil {
		t.Fatalf("%s: %v", out, err)
	}
	if got := up(func() error { return nil }).Version; got != 1000000001 {
		t.Errorf("it is at version %d", got)
	}
}
