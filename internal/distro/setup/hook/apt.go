package hook

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

// aptMethod serves slipway://NAME/PATH. apt starts one for each of its commands.
type aptMethod struct {
	*Run
	sourcesDir string
	out        io.Writer
	config     aptConfig
	pins       map[string]aptPin // by source; a failure is kept too, so that apt's retries don't each wait
}

type aptPin struct {
	err error
	// folder and search are open until apt hangs up.
	folder   *pin.Folder
	search   *pinSearch
	updating bool
	unsigned bool
}

// Apt speaks the protocol of apt's methods until apt hangs up. It redirects each request that has a
// hash to the pinned URLs of its source, whose settings are in a folder in sourcesDir.
func (r *Run) Apt(ctx context.Context, sourcesDir string, in io.Reader, out io.Writer) error {
	m := &aptMethod{Run: r, sourcesDir: sourcesDir, out: out, pins: map[string]aptPin{}}
	defer m.close()
	err := writeAptMessage(out, "100 Capabilities", aptField{"Version", "1.0"}, aptField{"Pipeline", "true"},
		aptField{"Single-Instance", "true"}, aptField{"Send-Config", "true"}, aptField{"Send-URI-Encoded", "true"})
	if err != nil {
		return err
	}
	for batch, err := range aptBatches(in) {
		if err != nil {
			return err
		}
		for i, message := range batch {
			switch message.code {
			case "601":
				m.config = parseAptConfig(message)
			case "600":
				if err := m.answer(ctx, message, batch[i:]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *aptMethod) close() {
	for _, pinned := range m.pins {
		if pinned.search != nil {
			pinned.search.close()
		}
		if pinned.folder != nil {
			pinned.folder.Close()
		}
	}
}

// target returns the source that a request names, and the escaped path in its folder.
func (m aptMessage) target() (source, file string) {
	source, file, _ = strings.Cut(strings.TrimPrefix(m.field("URI"), "slipway://"), "/")
	return source, strings.TrimPrefix(file, "./") // as a flat repository's paths begin
}

func filesOf(source string, requests []aptMessage) (files []string) {
	for _, request := range requests {
		if name, file := request.target(); name == source {
			files = append(files, unescape(file))
		}
	}
	return files
}

// answer replies to one of the waiting requests. It looks all their files up together, to save round trips.
func (m *aptMethod) answer(ctx context.Context, request aptMessage, waiting []aptMessage) error {
	name, _ := request.target()
	pinned, known := m.pins[name]
	if !known {
		pinned.updating = request.field("Index-File") == "true" // only an update asks for an index
		pinned.err = m.pin(ctx, name, &pinned)
		m.pins[name] = pinned
	}
	err := pinned.err
	if err == nil {
		pinned.search.expect(ctx, filesOf(name, waiting))
		err = m.serve(ctx, request, pinned)
	}
	if err == nil {
		return nil
	}
	fields := []aptField{{"URI", request.field("URI")}, {"Message", strings.ReplaceAll(err.Error(), "\n", "; ")}}
	switch {
	case errors.Is(err, errNoSuchIndex):
		fields = append(fields, aptField{"FailReason", "HttpError404"})
	case errors.Is(err, fail.ErrUnavailable): // apt warns and keeps its old index, as for any dead source
		fields = append(fields, aptField{"Transient-Failure", "true"})
	}
	return writeAptMessage(m.out, "400 URI Failure", fields...)
}

// errNoSuchIndex is for the files that an update only tries for, such as InRelease. apt would ask
// every server for one, and go by the last answer alone, so it would fail if that server is down.
var errNoSuchIndex = errors.New("404  Not Found")

// serve redirects a request or fetches its file, or else returns why it can't.
func (m *aptMethod) serve(ctx context.Context, request aptMessage, pinned aptPin) error {
	_, escaped := request.target()
	name, sha256 := unescape(escaped), request.field("Expected-SHA256")
	list, err := pinned.listFor(ctx, name, sha256)
	if err != nil {
		return err
	}
	if sha256 == "" {
		file, err := pinned.search.open(ctx, name)
		if err != nil {
			return err
		}
		return m.fetch(request, file)
	}
	var urls []string
	for _, folder := range list.URLs {
		urls = append(urls, folder+escaped)
	}
	return writeAptMessage(m.out, "103 Redirect",
		aptField{"URI", request.field("URI")}, aptField{"New-URI", urls[0]}, aptField{"Alternate-URIs", strings.Join(urls[1:], "\n")})
}

// listFor returns the list to fetch a file from. If the lookup fails, apt is left to try, since it is
// more patient, provided that the hash is vouched for: by this update's Release, or by a signature.
func (p aptPin) listFor(ctx context.Context, name, sha256 string) (pin.List, error) {
	if p.updating {
		if found, err := p.search.has(ctx, p.search.list.Version, name, ""); err == nil && !found {
			return pin.List{}, errNoSuchIndex
		}
		return p.search.list, nil
	}
	list, err := p.search.listFor(ctx, name, sha256)
	switch {
	case errors.Is(err, errInNoPin):
		return list, fail.As(fail.ErrExpired, "version %d lacks this file as the package index has it, so the index has expired or is wrong; run: %s",
			list.Version, pinlist.Apt.UpdateCommand())
	case errors.Is(err, errNotLookedUp) && !p.unsigned:
		return list, nil
	}
	return list, err
}

// pin returns an error, or gives a source a search whose list has at least one URL.
func (m *aptMethod) pin(ctx context.Context, name string, pinned *aptPin) error {
	if err := setup.CheckName(name); err != nil {
		return err
	}
	source, err := setup.Load(filepath.Join(m.sourcesDir, name))
	if err != nil {
		return err
	}
	pinned.unsigned = source.Unsigned
	if pinned.folder, err = m.open(source, pinlist.Apt, pin.AptProxy(m.config)); err != nil {
		return err
	}
	file := m.pinFile(source)
	choose := m.renew
	if pinned.updating {
		choose = m.update
	}
	list, err := choose(ctx, source, pinned.folder, file)
	if err != nil {
		return err
	}
	if pinned.search, err = newPinSearch(pinned.folder, source.Path, file, list); err != nil || !pinned.updating {
		return err
	}
	return m.admitArchitectures(ctx, source, pinned.search)
}

func (m *aptMethod) pinFile(source setup.Source) string {
	return filepath.Join(m.config.listsDir(), setup.AptPinDir, source.PinName())
}

func (m *aptMethod) sourcesFile(source setup.Source) string {
	return filepath.Join(m.config.sourcesDir(), setup.AptSourcesName(source.Name))
}

// wants covers every source, since apt has yet to ask for most.
func (m *aptMethod) wants() (wants []want) {
	for _, source := range loadSources(m.sourcesDir) {
		wants = append(wants, want{source, setup.AptSuites(source, m.sourcesFile(source)), m.pinFile(source)})
	}
	return wants
}

// admitArchitectures lets apt have those that setup left out, once the tree has them. apt has read its sources already.
func (m *aptMethod) admitArchitectures(ctx context.Context, source setup.Source, search *pinSearch) error {
	s, err := search.session(ctx, search.list.Version)
	if err != nil {
		return err
	}
	admitted, err := setup.AdmitArchitectures(ctx, s, source, m.sourcesFile(source))
	if len(admitted) > 0 {
		err = fmt.Errorf("the repository now has %s; to get those packages, run again: %s", strings.Join(admitted, ", "), pinlist.Apt.UpdateCommand())
	}
	if err != nil {
		m.warn(source.Name, err)
	}
	return nil
}

func (m *aptMethod) update(ctx context.Context, source setup.Source, folder *pin.Folder, file string) (pin.List, error) {
	old, err := folder.Read(file)
	if err != nil {
		return pin.List{}, err
	}
	list, err := m.newest(ctx, source, folder, m.wants())
	if err != nil {
		return pin.List{}, err
	}
	// apt names its lists for the source alone, and would keep another folder's Release if that is dated later.
	if !folder.IsListedIn(file) {
		if err := dropLists(m.config.listsDir(), source.Name+"/"); err != nil {
			return pin.List{}, err
		}
	}
	if err := dropLostReleases(ctx, folder.Reader, source, m.config.listsDir(), old.Version, list.Version); err != nil {
		return pin.List{}, err
	}
	return list, movePin(source, folder, file, list)
}

// renew gives the list as it is if no server answers in time, since apt is more patient.
func (m *aptMethod) renew(ctx context.Context, source setup.Source, folder *pin.Folder, file string) (pin.List, error) {
	old, err := folder.Read(file)
	if err != nil {
		return pin.List{}, err
	}
	list, changed, err := folder.Renewal(ctx, file, folder.Newest(session.Needs{}), m.notices)
	// Only an update moves the file past a recovery or to another folder, since those are its signs to drop lists.
	sameHistory := trust.Epoch(list.Version) == trust.Epoch(old.Version) && folder.IsListedIn(file)
	writable := unix.Access(filepath.Dir(file), unix.W_OK) == nil // any user may run "apt-get download"
	if err == nil && changed && sameHistory && writable {
		err = folder.Save(file, list)
	}
	if err == nil {
		return list, nil
	}
	if old = folder.StillAllowed(file); len(old.URLs) == 0 {
		return pin.List{}, err
	}
	m.warn(source.Name, err)
	return old, nil
}
