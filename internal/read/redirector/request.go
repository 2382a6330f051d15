package redirector

import (
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/serve"
)

// A fileKind is what a path's name says that it is.
type fileKind int

const (
	// loneFile is any other, such as latest.iso.
	loneFile fileKind = iota
	// entryPoint is an index that a package manager asks for without having read its name in another.
	entryPoint
	index
	// hashedIndex is named for its content.
	hashedIndex
	packageFile
	packageSignature
)

var (
	entryPoints = []string{"InRelease", "Release", "repomd.xml", "repodata.json", "current_repodata.json", "repodata_shards.msgpack", "APKINDEX.tar"}
	indexNames  = regexp.MustCompile(`^(?i:packages|sources|contents-|repodata|index|checksum)|SUMS|\.(db|files)\.tar$`)
)

func kindOf(file string) fileKind {
	folder, name := path.Split(file)
	folder = "/" + folder
	signed := trimAny(name, ".sig", ".asc", ".gpg")
	inLists := strings.Contains(folder, "/by-hash/") || strings.HasSuffix(folder, "/repodata/") || strings.HasSuffix(name, ".msgpack.zst")
	if filename.IsVersioned(file) {
		switch {
		case inLists:
			return hashedIndex
		case signed != name:
			return packageSignature
		}
		return packageFile
	}
	plain := trimAny(name, ".zst", ".bz2", ".gz", ".xz")
	switch {
	case slices.Contains(entryPoints, plain), strings.HasSuffix(name, ".db"), strings.HasSuffix(name, ".files"):
		return entryPoint
	case inLists, signed != name, indexNames.MatchString(plain):
		return index
	}
	return loneFile
}

func trimAny(name string, suffixes ...string) string {
	if extension := path.Ext(name); slices.Contains(suffixes, extension) {
		return strings.TrimSuffix(name, extension)
	}
	return name
}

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
		"Debian APT-", "libdnf", "dnf/", "librepo", "urlgrabber/", "ZYpp ", "pacman/", "libalpm/", "libfetch/", "apk-tools/",
		"conda/", "mamba/", "micromamba/", "libmamba/", "pixi/", "rattler",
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
	kind   fileKind
	client clientKind
	// key stands for the client's address and User-Agent, and is the same at every redirector.
	key peers.Key
}

func newRequest(x serve.Exchange, raw string) *request {
	clean := path.Clean("/" + raw)[1:] // apt sends "//" and "/./"
	r := &request{Exchange: x, path: clean, kind: kindOf(clean), client: clientOf(x.UserAgent())}
	if clean == "" || strings.HasSuffix(raw, "/") {
		r.path, r.kind = strings.TrimPrefix(clean+"/", "/"), loneFile
	}
	if r.kind == loneFile && r.client == packageManager {
		r.kind = index
	}
	address := x.Client().As16()
	sum := object.Sum(append(append(make([]byte, 0, 128), address[:]...), x.UserAgent()...))
	r.key = peers.Key(binary.BigEndian.Uint64(sum[:]))
	return r
}

// forVisit returns what a visit takes from a request for an index. Other clients than package managers may start from any index.
func (r *request) forVisit() visit.Request {
	name := path.Base(r.path)
	v := visit.Request{PackageManager: r.client == packageManager, Doubles: name == "repomd.xml"}
	v.Ordered = v.PackageManager && !strings.Contains(name, "repodata")
	// A client that has given up has since asked elsewhere, and this would look like its next update.
	if (r.kind == entryPoint || !v.PackageManager) && !r.HungUp() {
		v.Entry = max(crc32.ChecksumIEEE([]byte(r.Method+r.path)), 1)
	}
	return v
}

// checksHash reports whether the client would notice a download that mixes two contents.
func (r *request) checksHash() bool { return r.client == packageManager && r.kind != entryPoint }

// mayResumeElsewhere reports whether the client might take a partial file to a mirror, which can't tell what it began with.
func (r *request) mayResumeElsewhere() bool {
	return r.client == downloader || r.client == unknownClient && r.kind != packageFile
}

// fromCDN reports whether a cache asks that would keep the file (RFC 8586).
func (r *request) fromCDN() bool { return r.Header["Cdn-Loop"] != nil }

func (r *request) isHead() bool { return r.Method == http.MethodHead }

func (r *request) isApt() bool { return strings.HasPrefix(r.UserAgent(), "Debian APT-") }

func (r *request) isWget2() bool { return strings.HasPrefix(r.UserAgent(), "Wget/2.") }
