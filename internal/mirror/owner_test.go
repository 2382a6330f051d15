package mirror

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestAMirrorRefusesAnOriginNodesFolder(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		f.Publish(map[string]string{"f": "one"})
		f.Nodes[0].Shutdown()
		m, err := Open(Config{Repo: f.RepoFile, Data: f.Nodes[0].Dir}, logTo(t))
		if err == nil {
			check(t, m.Close())
		}
		if !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), "embargo") {
			t.Errorf("got %v", err)
		}
	})
}
