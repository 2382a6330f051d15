package setup

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
)

const (
	// AptPinDir is the folder, in a lists folder, for pins. apt deletes unknown files from the lists folder itself.
	AptPinDir = "auxfiles"
	// EarlierPinsSuffix follows a pin's name in that of the file with the versions that it has named before.
	EarlierPinsSuffix = ".earlier"
	// ReleaseHeadSize is enough of a Release file for the fields before its lists of hashes.
	ReleaseHeadSize = 64 << 10
	// flatSuite is the suite of a repository that has its indexes beside its packages, and no components.
	flatSuite = "./"
)

var aptWord = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+$`)

type apt struct{}

// aptFiles are where a source's files go.
type aptFiles struct{ method, key, conf, sources string }

func aptFilesOf(name string) aptFiles {
	return aptFiles{
		method:  sourceDir(pinlist.Apt, name) + "/method",
		key:     "/etc/apt/keyrings/slipway-" + name + ".asc",
		conf:    "/etc/apt/apt.conf.d/50slipway-" + name,
		sources: "/etc/apt/sources.list.d/" + AptSourcesName(name),
	}
}

func (apt) proxy(ctx context.Context, _ string) pin.Proxy {
	dump, _ := exec.CommandContext(ctx, "apt-config", "dump", "--format=%f=%v%n", "Acquire").Output() // a build machine may have no apt
	config := map[string]string{}
	for line := range strings.Lines(string(dump)) {
		name, value := iniSetting(line)
		config[strings.ToLower(name)] = value
	}
	return pin.AptProxy(config)
}

func (apt) inspect(ctx context.Context, t tree, r *Request) error {
	if len(r.Suites) == 0 {
		suite, err := onlySuite(ctx, t, r.Path)
		if err != nil {
			return err
		}
		r.Suites = []string{suite}
	}
	if err := checkAptWords(r); err != nil {
		return err
	}
	r.offered, r.leftOut = map[string][]string{}, map[string][]string{}
	for _, suite := range r.Suites {
		release, err := readRelease(ctx, t, r.Path, suite)
		if errors.Is(err, fail.ErrNotFound) && isFlat(suite) {
			err = checkWithoutRelease(ctx, t.hasAny, r, suite, err)
		}
		if err != nil {
			return err
		}
		offered := strings.Fields(ReleaseField(release, "Components"))
		if isFlat(suite) || len(offered) == 0 {
			continue
		}
		layout := suiteLayout{t.hasAny, path.Join(r.Path, "dists", suite)}
		for i, component := range offered {
			if offered[i], err = layout.folderOf(ctx, component); err != nil {
				return err
			}
		}
		r.offered[suite] = offered
		for _, component := range r.Components {
			if !slices.Contains(offered, component) {
				return fail.As(fail.ErrNotFound, "suite %s has no component %s: give --component with some of %q", suite, component, offered)
			}
		}
		architectures := strings.Fields(ReleaseField(release, "Architectures"))
		if r.leftOut[suite], err = layout.leftOut(ctx, r.componentsOf(suite), architectures); err != nil {
			return err
		}
	}
	return nil
}

func onlySuite(ctx context.Context, t tree, dir string) (string, error) {
	suites, err := t.folders(ctx, path.Join(dir, "dists"))
	if errors.Is(err, fail.ErrNotFound) {
		return flatSuite, nil
	}
	if err != nil {
		return "", err
	}
	if len(suites) != 1 {
		return "", fail.As(fail.ErrUsage, "give --suite: the repository has %q", suites)
	}
	return suites[0], nil
}

func isFlat(suite string) bool { return strings.HasSuffix(suite, "/") }

func readRelease(ctx context.Context, t tree, dir, suite string) ([]byte, error) {
	if !isFlat(suite) {
		dir = path.Join(dir, "dists")
	}
	dir = path.Join(dir, suite)
	for _, name := range []string{"InRelease", "Release"} {
		text, err := ReadStart(ctx, t.Session, path.Join(dir, name), ReleaseHeadSize)
		if !errors.Is(err, fail.ErrNotFound) {
			return text, err
		}
	}
	return nil, fail.As(fail.ErrNotFound, `the repository has no Release file in %q: --path names the folder that holds "dists", and --suite one in that`, dir)
}

// ReleaseField returns the value of a field of one line in a Release file, or "".
func ReleaseField(release []byte, name string) string {
	for line := range strings.Lines(string(release)) {
		if field, value, ok := strings.Cut(line, ":"); ok && strings.EqualFold(field, name) {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

// componentsOf returns the components that were asked for, or else all that a suite has.
func (r *Request) componentsOf(suite string) []string {
	if len(r.Components) > 0 {
		return r.Components
	}
	return r.offered[suite]
}

func checkAptWords(r *Request) error {
	words := slices.Concat(r.Suites, r.Components)
	for _, components := range r.offered {
		words = append(words, components...)
	}
	for _, word := range words {
		if !aptWord.MatchString(word) {
			return fail.As(fail.ErrUsage, "%q can't be the name of a suite or a component", word)
		}
	}
	return nil
}

func (apt) install(p *plan, r *Request) error {
	// One malformed entry would stop apt from reading any source.
	if err := checkAptWords(r); err != nil {
		return err
	}
	if len(r.Suites) == 0 {
		return fail.As(fail.ErrUsage, "--offline needs --suite")
	}
	for _, suite := range r.Suites {
		if isFlat(suite) != (len(r.componentsOf(suite)) == 0) {
			return fail.As(fail.ErrUsage, `suite %s: one that ends in "/" takes no --component, and any other needs one`, suite)
		}
	}

	files := aptFilesOf(r.Name)
	var entries []string
	for _, suite := range r.Suites {
		entries = append(entries, aptEntry(r, suite, files.key))
	}
	p.writeKey(files.key, r.key)
	// apt has one setting for the method, and the last source's wins. So each serves them all.
	p.writeScript(files.method, stub(methodWithoutProgram, `exec slipway hook apt "${0%/*/*}"`))
	p.write(files.conf, fmt.Sprintf("// %s\nDir::Bin::Methods::slipway %q;\n%s", notice, files.method, retryAtOnce))
	p.write(files.sources, "# "+notice+"\n"+strings.Join(entries, "\n"))
	return nil
}

// methodWithoutProgram makes apt treat a source as unreachable once this program has been removed.
const methodWithoutProgram = `if ! command -v slipway >/dev/null; then
  advice='slipway is not installed: install it, or delete /etc/apt/sources.list.d/slipway-*.sources'
  printf '100 Capabilities\nVersion: 1.0\nSingle-Instance: true\n\n'
  while read -r field uri; do
    [ "$field" != URI: ] || printf '400 URI Failure\nURI: %s\nMessage: %s\nTransient-Failure: true\n\n' "$uri" "$advice"
  done
  exit 0
fi`

const retryAtOnce = `// apt 2.6 hangs if a request is redirected to a server whose retry it has put off.
Acquire::Retries::Delay "false";
`

func aptEntry(r *Request, suite, keyFile string) string {
	entry := "Types: deb"
	if r.SourcePackages {
		entry += " deb-src"
	}
	entry += fmt.Sprintf("\nURIs: slipway://%s\nSuites: %s\n", r.Name, suite)
	if components := r.componentsOf(suite); len(components) > 0 {
		entry += "Components: " + strings.Join(components, " ") + "\n"
	}
	entry += leftOutLine(r.leftOut[suite])
	if r.key.armored != "" {
		entry += "Signed-By: " + keyFile + "\n"
	}
	if r.Unsigned {
		entry += "Trusted: yes\n"
	}
	return entry
}

func (apt) remove(p *plan, name string) error {
	files := aptFilesOf(name)
	p.remove(files.sources, files.conf, files.method, files.key)
	p.removeGenerated(path.Join("/var/lib/apt/lists", AptPinDir, PinFiles(name)))
	return nil
}
