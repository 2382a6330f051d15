package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/localcluster"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func commandIn(t *testing.T, dir string, args ...string) *exec.Cmd {
	cmd := exec.Command("slipway", append(args, "--timeout", testcluster.Timeout.String())...)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	cmd.Env = append(os.Environ(), "SLIPWAY_MARK_DIR="+dir, "SLIPWAY_REPO=repo.toml", "SLIPWAY_KEY=admin.key", "GORACE="+promptExit)
	return cmd
}

func TestUpResumesAfterAMemberIsRemoved(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), testport.Reserve(t, 7)
	for _, origins := range []int{3, 2} {
		up := commandIn(t, dir, "up", "--json", "--data", ".", "--mirrors", "0", "--port", fmt.Sprint(port))
		printed, err := up.StdoutPipe()
		if err = errors.Join(err, up.Start()); err != nil {
			t.Fatal(err)
		}
		var cluster localcluster.Cluster
		err = json.NewDecoder(printed).Decode(&cluster)
		if err == nil && origins == 3 {
			err = commandIn(t, dir, "member", "remove", fmt.Sprint("127.0.0.1:", port+2)).Run()
		}
		if err = errors.Join(err, up.Process.Signal(syscall.SIGTERM), up.Wait()); err != nil || len(cluster.Origins) != origins {
			t.Fatalf("%+v, %v", cluster, err)
		}
	}
}

func TestUpGrantsAMirrorKeyThatAnInterruptedRunLeft(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), testport.Reserve(t, 4)
	if err := admin.Init(dir, "demo", []string{fmt.Sprint("127.0.0.1:", port)}, admin.DefaultRetention); err != nil {
		t.Fatal(err)
	}
	authority := testrepo.Must(credential.Load(filepath.Join(dir, admin.AdminKeyFile)))
	if err := testrepo.Must(authority.Issue(credential.Mirror, "mirror-0")).Save(filepath.Join(dir, "mirror-0.key")); err != nil {
		t.Fatal(err)
	}
	up := commandIn(t, dir, "up", "--json", "--data", ".", "--mirrors", "1")
	printed, err := up.StdoutPipe()
	if err = errors.Join(err, up.Start()); err != nil {
		t.Fatal(err)
	}
	err = json.NewDecoder(printed).Decode(new(localcluster.Cluster))
	grants, listErr := commandIn(t, dir, "grants").Output()
	if err = errors.Join(err, listErr, up.Process.Signal(syscall.SIGTERM), up.Wait()); err != nil || !strings.Contains(string(grants), "mirror-0") {
		t.Errorf("%q, %v", grants, err)
	}
}

func TestUpLeavesAnAddressToTheMemberThatWasAddedThere(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), testport.Reserve(t, 7)
	address := fmt.Sprint("127.0.0.1:", port+2)
	for _, origins := range []int{3, 2} {
		up := commandIn(t, dir, "up", "--json", "--data", ".", "--mirrors", "0", "--port", fmt.Sprint(port))
		printed, err := up.StdoutPipe()
		if err = errors.Join(err, up.Start()); err != nil {
			t.Fatal(err)
		}
		var cluster localcluster.Cluster
		err = json.NewDecoder(printed).Decode(&cluster)
		if err == nil && origins == 3 {
			err = errors.Join(commandIn(t, dir, "member", "remove", address).Run(), commandIn(t, dir, "member", "add", address, "-o", "new.toml").Run())
		}
		if err = errors.Join(err, up.Process.Signal(syscall.SIGTERM), up.Wait()); err != nil || len(cluster.Origins) != origins {
			t.Fatalf("%+v, %v", cluster, err)
		}
		if origins == 3 { // as the new member would
			defer testrepo.Must(net.Listen("tcp", address)).Close()
		}
	}
}
