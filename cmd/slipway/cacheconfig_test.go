package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestACacheReadsItsSettingsFromAFile(t *testing.T) {
	dir := filepath.Dir(testrepo.New(t).File())
	file := filepath.Join(dir, "cache.toml")
	if err := os.WriteFile(file, []byte("repo = 'repo.toml'\ndata = 'c'\nlisten = ':8080'\nsize = '50MB'\nkeep_free = '1GB'\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	flags := newCacheCommand().Flags()
	if err := flags.Set("size", "60MB"); err != nil {
		t.Fatal(err)
	}
	c, ports, err := cacheConfig(file, cacheSettings{Size: 60e6}, flags)
	if err != nil || c.Data != filepath.Join(dir, "c") || c.Size != 60e6 || c.KeepFree != 1e9 || ports.Listen != ":8080" {
		t.Errorf("it has %+v on %q: %v", c, ports.Listen, err)
	}
}
