package main

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/serve/host"
)

func TestMirrorFlagsOverrideTheFileAndTheFileTheEnvironment(t *testing.T) {
	file := filepath.Join(t.TempDir(), "mirror.toml")
	text := "repo = '/file.toml'\ndata = '/file'\nlisten = ':1'\nno_relay = true\nupload_limit = '8Mbit'\n"
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SLIPWAY_REPO", "/environment.toml")
	t.Setenv("SLIPWAY_KEY", "/environment.key")
	flags := newMirrorCommand().Flags()
	if err := flags.Parse([]string{"--data", "flag", "--no-relay=false", "--disk-limit", "1234567891"}); err != nil {
		t.Fatal(err)
	}
	want := mirror.Config{Repo: "/file.toml", Key: "/environment.key", Data: "flag", Ports: host.Ports{Listen: ":1"}, UploadLimit: 1e6, DiskLimit: 1234567891}
	if got, err := mirrorSettings(file, flags); !reflect.DeepEqual(got, want) || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
}
