package session

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAReturningClientPatchesItsIndex(t *testing.T) {
	var editions [][]byte
	for n := range 4 {
		editions = append(editions, testindex.Gzip(testindex.Text(1, 25_000, []int{3, 900, 70}[:n]...)))
	}
	for name, read := range map[string]func(*testing.T, *Session, manifest.Item) []byte{
		"stream": func(t *testing.T, s *Session, item manifest.Item) []byte {
			var content bytes.Buffer
			testrepo.Must(s.Open(t.Context(), item).CopyTo(&content, 0))
			return content.Bytes()
		},
		"download": func(t *testing.T, s *Session, item manifest.Item) []byte {
			dir := t.TempDir()
			if err := s.Download(t.Context(), dir, func(yield func(manifest.Item, error) bool) { yield(item, nil) }, download.Hooks{}); err != nil {
				t.Fatal(err)
			}
			return testrepo.Must(os.ReadFile(filepath.Join(dir, item.Path)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
				state := t.TempDir()
				for i, edition := range editions {
					origin.Publish(map[string]string{"Packages.gz": string(edition)})
					time.Sleep(time.Second)
					if i == 2 {
						continue // so that the last takes a chain
					}
					reader := testrepo.Must(Open(Options{Repo: origin.Repo, StateDir: state, Timeout: time.Minute, HTTPClient: http.DefaultClient}))
					s := testrepo.Must(reader.PinOrigin(t.Context()))
					item := manifest.Item{Path: "Packages.gz", Entry: testrepo.Must(s.Lstat(t.Context(), "Packages.gz"))}
					if !bytes.Equal(read(t, s, item), edition) {
						t.Fatalf("edition %d is wrong", i)
					}
					if i > 0 && s.Received() > 60_000 {
						t.Errorf("edition %d took %d bytes of %d", i, s.Received(), len(edition))
					}
					s.Close()
					reader.Close()
				}
			})
		})
	}
}
