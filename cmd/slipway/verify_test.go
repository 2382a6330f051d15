package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestVerifyRefusesASpoiltBackupOfAnOriginNode(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	node := c.Leader()
	node.AwaitVersion(c.Publish(map[string]string{"f": "one"}))
	node.Shutdown()
	older := t.TempDir()
	if err := os.CopyFS(older, os.DirFS(filepath.Join(node.Dir, "store"))); err != nil {
		t.Fatal(err)
	}
	node.Start()
	node.AwaitVersion(c.Publish(map[string]string{"f": "two"}))
	node.Shutdown()

	useOlderStore := func(dir string) error {
		store := filepath.Join(dir, "store")
		return errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(older)))
	}
	emptyStore := func(dir string) error {
		remove := func(name string) error { return os.RemoveAll(filepath.Join(dir, "store", name)) }
		return errors.Join(remove("catalog"), remove("index"), remove("packs"), os.Mkdir(filepath.Join(dir, "store", "packs"), 0o700))
	}
	flipLog := func(dir string) error {
		path := filepath.Join(dir, "log", "log")
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(bytes.TrimRight(data, "\x00"))/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for want, spoil := range map[string]func(dir string) error{
		"all whole":              func(string) error { return nil },
		"store/catalog: missing": func(dir string) error { return os.Remove(filepath.Join(dir, "store", "catalog")) },
		"log/log: missing":       func(dir string) error { return os.RemoveAll(filepath.Join(dir, "log")) },
		"log/log: damaged":       flipLog,
		"version 2: object":      useOlderStore,
		"version 1: object":      emptyStore,
	} {
		backup := t.TempDir()
		if err := errors.Join(os.CopyFS(backup, os.DirFS(node.Dir)), spoil(backup)); err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		cmd := newVerifyCommand()
		cmd.SetOut(&out)
		cmd.SetContext(t.Context())
		err := verifyNode(cmd, backup, false)
		if !strings.HasPrefix(out.String(), want) || errors.Is(err, fail.ErrCorrupt) == (want == "all whole") {
			t.Errorf("want %q; it printed %q and gave %v", want, out.String(), err)
		}
	}
}
