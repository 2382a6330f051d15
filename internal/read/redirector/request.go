package redirector

import (
	"encoding/binary"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/serve"
)

// A clientKind is what a User-Agent says of how its client resumes.
type clientKind int

const (
	unknownClient clientKind = iota
	// packageManager checks what it downloads against an index.
	packageManager
	// carefulClient brings its resumes here, or says which content it began with.
	carefulClient
	// downloader may ask here for the whole file, and then resume blindly at the mirror.
	downloader
)

var agents = map[clientKind][]string{
	packageManager: {
		"Debian APT-", "libdnf", "dnf/", "librepo", "Mock (", "urlgrabber/", "ZYpp ", "pacman/", "libalpm/", "libfetch/", "apk-tools/",
		"conda/", "mamba/", "micromamba/", "libmamba/", "pixi/", "rattler", "uv/",
	},
	carefulClient: {"curl/", "Mozilla/"},
	downloader:    {"Wget/", "aria2/", "Axel", "lftp/", "HTTPie/"},
}

func clientOf(agent string) clientKind {
	for kind := packageManager; kind <= downloader; kind++ {
		if slices.ContainsFunc(agents[kind], func(prefix string) bool { return strings.HasPrefix(agent, prefix) }) {
			return kind
		}
	}
	return unknownClient
}

// A request is one for a path of the tree.
type request struct {
	serve.Exchange
	path   string // clean, but a folder's may end in a slash
	kind   filename.Kind
	client clientKind
	// key stands for the client's address and User-Agent, and is the same at every redirector.
	key peers.Key
	// These are [visit.Request]'s.
	opens, reuses bool
}

func newRequest(x serve.Exchange, raw string) *request {
	clean := path.Clean("/" + raw)[1:] // apt sends "//" and "/./"
	r := &request{Exchange: x, path: clean, kind: filename.KindOf(clean), client: clientOf(x.UserAgent())}
	if clean == "" || strings.HasSuffix(raw, "/") {
		r.path, r.kind = strings.TrimPrefix(clean+"/", "/"), filename.Other
	}
	if r.kind == filename.Other && r.client == packageManager {
		r.kind = filename.Index
	}
	r.setKind(r.kind)
	if (strings.HasPrefix(x.UserAgent(), "uv/") || r.isPip() || r.isRclone() && !r.Close) && !r.isProxied() {
		r.opens = serve.OfConnection[visit.Connection](x).Use()
		r.reuses = !r.opens
	}
	return r
}

// setKind also sets the key, which depends on it.
func (r *request) setKind(kind filename.Kind) {
	r.kind = kind
	address := r.Client().As16()
	name := append(append(make([]byte, 0, 128), address[:]...), r.UserAgent()...)
	if r.isLoose() {
		name = append(name, 0)
	}
	sum := object.Sum(name)
	r.key = peers.Key(binary.BigEndian.Uint64(sum[:]))
}

// isLoose reports whether a tool such as curl asks for something else than a repository's index. Those have a visit of their own,
// so that an update which is under way with the same tool doesn't keep a download old. So has all of a recursive copy.
func (r *request) isLoose() bool {
	isIndex := r.kind == filename.EntryPoint || r.kind == filename.Index || r.kind == filename.HashedIndex || filename.InSuite(r.path)
	return (!isIndex || r.isFolder() || r.followsLink()) && r.isByDownloader()
}

func (r *request) isFolder() bool { return r.path == "" || strings.HasSuffix(r.path, "/") }

// followsLink reports whether the request is a recursive wget's, after its first.
func (r *request) followsLink() bool { return r.client == downloader && r.Header["Referer"] != nil }

// startsBuild reports whether pip asks for a source package, whose tools a child of its then installs.
func (r *request) startsBuild() bool {
	return r.kind == filename.Package && path.Ext(r.path) != ".whl" && r.isPip()
}

func (r *request) isPip() bool { return strings.HasPrefix(r.UserAgent(), "pip/") }

func (r *request) isRclone() bool { return strings.HasPrefix(r.UserAgent(), "rclone/") }

func (r *request) isByDownloader() bool { return r.client == carefulClient || r.client == downloader }

// forVisit returns what a visit takes from a request. visit/testdata has what each tool sends.
func (r *request) forVisit() visit.Request {
	// To pip and uv a folder's page is an index. Others only browse or copy one.
	browses := r.path == "" || strings.HasSuffix(r.path, "/") && r.client != packageManager && !serve.IsPythonInstaller(r.Request)
	// A client that has given up has since asked elsewhere, and this would look like its next command.
	hungUp := r.HungUp()
	// A recursive wget asks for this after its first page, with no Referer.
	isAside := r.client == downloader && r.path == "robots.txt"
	v := visit.Request{
		Path: r.path, Looks: browses || hungUp || isAside, Continues: isAside, Opens: r.opens, Reuses: r.reuses, Follows: r.followsLink(), Syncs: r.isRclone(), Builds: r.isPip(),
		Copies: (r.client == downloader || r.isRclone()) && browses && !hungUp && !r.isHead(),
	}
	return v.From(r.Method, r.UserAgent(), r.kind, r.isLoose())
}

// hasOwnConnection reports whether the request's connection is that of one command, which asks for nothing twice.
func (r *request) hasOwnConnection() bool {
	return !r.isProxied() && (r.isApt() || strings.HasPrefix(r.UserAgent(), "pacman/"))
}

func (r *request) isProxied() bool {
	return r.Header["Via"] != nil || r.Header["X-Forwarded-For"] != nil || r.Header["Forwarded"] != nil || r.fromCDN()
}

// checksHash reports whether the client would notice a download that mixes two contents.
func (r *request) checksHash() bool {
	return r.client == packageManager && r.kind != filename.EntryPoint
}

// mayResumeElsewhere reports whether the client might take a partial file to a mirror, which can't tell what it began with.
func (r *request) mayResumeElsewhere() bool {
	return r.client == downloader || r.client == unknownClient && r.kind != filename.Package
}

// mayHideRange reports whether curl or wget seems to ask for a whole file through a proxy. A cache such as nginx's drops a resume's range.
func (r *request) mayHideRange() bool {
	isCurl := strings.HasPrefix(r.UserAgent(), "curl/")
	isWget := strings.HasPrefix(r.UserAgent(), "Wget/1.") && r.Header["Accept"] != nil                             // scripts that borrow its name may want 200
	isDirectWget := !r.isProxied() && slices.Contains([]string{"Keep-Alive", "Close"}, r.Header.Get("Connection")) // as wget spells them
	isWget2 := serve.IsWget2(r.Request) && !r.skipsRedirects()
	return r.asksForAll() && (isWget && !isDirectWget || (isCurl || isWget2) && (r.isProxied() || !r.ProtoAtLeast(1, 1)))
}

// refusesWholeAsPart reports whether all of a file, as 206, fails the client's resume and suits its new download. Given 200, wget skips what it has.
// CDNs, which name themselves, are left out, since one might refuse a partial answer that they haven't asked for.
func (r *request) refusesWholeAsPart() bool {
	return strings.HasPrefix(r.UserAgent(), "Wget/1.") && r.Header["Via"] == nil && !r.fromCDN()
}

// skipsRedirects reports whether the client is a recursive Wget2, which follows none to another host, and exits 0.
// Its first URL has no Referer, but it asks for HTML, where any other run takes "*/*".
func (r *request) skipsRedirects() bool {
	return serve.IsWget2(r.Request) && (r.Header["Referer"] != nil || strings.HasPrefix(r.Header.Get("Accept"), "text/html"))
}

func (r *request) asksForAll() bool { return !r.isHead() && r.Header["Range"] == nil }

// fromCDN reports whether a cache asks that would keep the file (RFC 8586).
func (r *request) fromCDN() bool { return r.Header["Cdn-Loop"] != nil }

func (r *request) isHead() bool { return r.Method == http.MethodHead }

func (r *request) isApt() bool { return strings.HasPrefix(r.UserAgent(), "Debian APT-") }

// isPacman reports whether the client asks for a package's signature where it got the package.
func (r *request) isPacman() bool {
	return strings.HasPrefix(r.UserAgent(), "pacman/") || strings.Contains(r.UserAgent(), "libalpm/")
}

// keepsShards reports whether the request is for a sharded index, by a client that keeps one for a day whatever it is told.
func (r *request) keepsShards() bool {
	return path.Base(r.path) == "repodata_shards.msgpack.zst" && r.client == packageManager && strings.Contains(strings.SplitN(r.UserAgent(), "/", 2)[0], "mamba")
}

func (r *request) isPackage() bool {
	return r.kind == filename.Package || r.kind == filename.PackageSignature
}

// isDownload reports whether the file is one that a mirror may give.
func (r *request) isDownload() bool { return r.kind == filename.Package || r.kind == filename.Other }
