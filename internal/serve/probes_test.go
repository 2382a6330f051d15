package serve

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const aliasProbed = "/alias/"

// probes has a request for each route that can give a file's bytes. NAME and HASH stand for the file's.
var probes = map[string]string{
	"/v/":            "2/NAME",
	"/latest/":       "NAME",
	wire.PathObject:  "HASH",
	wire.PathObjects: "",
	wire.PathParts:   "HASH?from=0&to=1&of=1",
	wire.PathLookup:  "?version=2&depth=content",
	wire.PathWatch:   "?after=1&nodes&patch&wait=1ms",
	wire.PathPatches: "?after=0&through=2&objects",
	aliasProbed:      "NAME",
	"/changes/":      "2",
}

// unprobed are the routes that read no file, and two that have tests of their own: /shreds, and /slipway-files/.
var unprobed = []string{
	wire.PathOffers, wire.PathHead, wire.PathRoot, wire.PathKeyList, wire.PathHeartbeat, wire.PathMirrors, wire.PathTakedowns,
	wire.PathCheckpointNote, wire.PathCheckpoint, wire.PathTag, wire.PathGaps, wire.PathDisplacedNote, wire.PathDisplaced, wire.PathWatermark,
	wire.PathStatus, wire.PathFleet, "/latest", "/robots.txt", "/healthz", "/metrics", "/", "/versions", "/slipway-files/",
	wire.PathRootsBefore, wire.PathFence, wire.PathSlowPatches, wire.PathMoreShreds, wire.PathCaches, wire.PathWarrants, "/sponsors",
	wire.PathShreds, // tested in package origin, which makes the bundles
}

func TestEveryRouteIsClassified(t *testing.T) {
	for _, rt := range (handlers{}).routes() {
		path := rt.path
		if _, probed := probes[path]; probed == slices.Contains(unprobed, path) {
			t.Errorf("%s must be in either probes or unprobed", path)
		}
	}
}

// RoutesGiving returns those whose reply has a small file's bytes, which don't compress.
func RoutesGiving(t *testing.T, url string, tree object.ID, name, content string) (giving []string) {
	sum := object.Sum([]byte(content))
	bodies := map[string]string{wire.PathObjects: string(sum[:]), wire.PathLookup: string(tree[:]) + "\x00\x00" + name + "\x00"}
	for path, rest := range probes {
		rest = strings.NewReplacer("NAME", name, "HASH", sum.String()).Replace(rest)
		rt, _ := findRoute(handlers{}.routes(), path)
		request := must(http.NewRequestWithContext(t.Context(), rt.method, url+path+rest, strings.NewReader(bodies[path])))
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body) // a reply may be cut off
		reply.Body.Close()
		if strings.Contains(string(body), content) {
			giving = append(giving, path)
		}
	}
	slices.Sort(giving)
	return giving
}

// An origin erases a file so soon that its gates are hardly tried.
func TestNoRouteGivesAFileThatIsYetToBeErased(t *testing.T) {
	var alias Alias
	check(alias.UnmarshalText([]byte(aliasProbed + "=/")))
	s := newSite(t, func(c *Config) { c.Unpinned, c.RedirectByHash = []Alias{alias}, true })
	bad := incompressible(200)
	s.publish(files{"first": "version"})
	root := s.publish(files{"bad": bad})
	byHash := s.do("/v/2/bad?by-hash").header.Get("Location")
	s.wantBody(s.do(byHash), http.StatusOK, bad)
	if giving := RoutesGiving(t, s.url, root.Tree, "bad", bad); len(giving) < 6 {
		t.Fatalf("a sound file is given only by %q", giving)
	}
	sum := object.Sum([]byte(bad))
	s.order(trust.Order{File: sum, Objects: []object.ID{sum}, Versions: []uint64{2}})
	if giving := RoutesGiving(t, s.url, root.Tree, "bad", bad); len(giving) > 0 {
		t.Errorf("it is given by %q", giving)
	}
	s.want(s.do(byHash), http.StatusUnavailableForLegalReasons)
}

func incompressible(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return string(data)
}
