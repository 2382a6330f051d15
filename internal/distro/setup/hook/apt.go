package hook

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/trust"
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
	pin.List
	err error
	// folder is open until apt hangs up.
	folder *pin.Folder
	// install is nil while apt is fetching indexes.
	install *pinSearch
}

// Apt speaks the protocol of apt's methods until apt hangs up. It redirects each request to
// the pinned URLs of its source, whose settings are in a folder in sourcesDir.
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
		if pinned.install != nil {
			pinned.install.close()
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

// answer replies to one of the waiting requests. It looks all their packages up together, to save round trips.
func (m *aptMethod) answer(ctx context.Context, request aptMessage, waiting []aptMessage) error {
	uri := request.field("URI")
	name, file := request.target()
	pinned, known := m.pins[name]
	if !known {
		// Only an update asks for an index.
		pinned = m.pin(ctx, name, request.field("Index-File") == "true")
		m.pins[name] = pinned
	}
	if pinned.install != nil {
		pinned.install.expect(ctx, filesOf(name, waiting))
		pinned.List, pinned.err = pinned.install.listFor(ctx, unescape(file), request.field("Expected-SHA256"))
	}
	if errors.Is(pinned.err, errInNoPin) {
		pinned.err = fail.As(fail.ErrExpired, "version %d lacks this file as the package index has it, so the index has expired or is wrong; run: %s",
			pinned.Version, pinlist.Apt.UpdateCommand())
	}
	if pinned.err != nil {
		fields := []aptField{{"URI", uri}, {"Message", strings.ReplaceAll(pinned.err.Error(), "\n", "; ")}}
		if errors.Is(pinned.err, fail.ErrUnavailable) { // apt warns and keeps its old index, as for any dead source
			fields = append(fields, aptField{"Transient-Failure", "true"})
		}
		return writeAptMessage(m.out, "400 URI Failure", fields...)
	}
	// An update tries for files that may be absent, such as InRelease. apt would ask every
	// server for one, and go by the last answer alone, so it would fail if that server is down.
	if pinned.install == nil && pinned.folder.Lacks(ctx, pinned.Version, unescape(file)) {
		return writeAptMessage(m.out, "400 URI Failure",
			aptField{"URI", uri}, aptField{"Message", "404  Not Found"}, aptField{"FailReason", "HttpError404"})
	}
	var urls []string
	for _, folder := range pinned.URLs {
		urls = append(urls, folder+file)
	}
	return writeAptMessage(m.out, "103 Redirect",
		aptField{"URI", uri}, aptField{"New-URI", urls[0]}, aptField{"Alternate-URIs", strings.Join(urls[1:], "\n")})
}

// pin returns an error, or a list with at least one URL.
func (m *aptMethod) pin(ctx context.Context, name string, updating bool) aptPin {
	if err := setup.CheckName(name); err != nil {
		return aptPin{err: err}
	}
	source, err := setup.Load(filepath.Join(m.sourcesDir, name))
	if err != nil {
		return aptPin{err: err}
	}
	folder, err := m.open(source, pinlist.Apt, pin.AptProxy(m.config))
	if err != nil {
		return aptPin{err: err}
	}
	file := filepath.Join(m.config.listsDir(), setup.AptPinDir, source.PinName())
	if updating {
		list, err := m.update(ctx, source, folder, file)
		return aptPin{List: list, err: err, folder: folder}
	}
	list, err := m.renew(ctx, source, folder, file)
	if err != nil {
		return aptPin{err: err, folder: folder}
	}
	install, err := newPinSearch(folder, source.Path, file, list)
	return aptPin{err: err, folder: folder, install: install}
}

func (m *aptMethod) update(ctx context.Context, source setup.Source, folder *pin.Folder, file string) (pin.List, error) {
	old, err := folder.Read(file)
	if err != nil {
		return pin.List{}, err
	}
	list, err := m.newest(ctx, source, folder)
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
	list, changed, err := folder.Renewal(ctx, file, pin.Newest, m.notices)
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
