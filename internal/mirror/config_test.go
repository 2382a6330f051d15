package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestConfigMistakesAreNamedByLine(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "mirror.toml")
	for _, mistake := range []string{
		`listen = "8080"`, `listen = 8080`, `advertise = "example.org"`, `download_limit = "10"`, `download_limit = 10`,
		`disk_limit = "1,5GB"`, `once = "yes"`, `upload-limit = "1Mbit"`, `seed = /srv`,
		`unpinned = "/debian=apt"`, `unpinned = ["debian"]`, `trusted_proxy = ["proxy"]`,
	} {
		check(t, os.WriteFile(path, []byte("data = \"copy\"\n"+mistake+"\n"), 0o644))
		if _, err := LoadConfig(path); !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), "mirror.toml:2:") {
			t.Errorf("%s: %v", mistake, err)
		}
	}
	check(t, os.WriteFile(path, []byte("\ufeffdata = \"copy\"\r\n\r\nupload_limit = \"8Mbit\"\r\n"), 0o644))
	if c, err := LoadConfig(path); err != nil || !reflect.DeepEqual(c, Config{Data: filepath.Join(filepath.Dir(path), "copy"), UploadLimit: 1e6}) {
		t.Errorf("read %+v, %v", c, err)
	}
}
