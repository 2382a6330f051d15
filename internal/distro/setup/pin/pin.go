// Package pin finds the URLs under which a stock tool reads one version of a folder.
package pin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
)

// A List has a folder's URL on each of some servers that hold a version, best first.
type List struct {
	Version uint64
	URLs    []string
	// Unanswered means that no server answered, so a renewal left the list as it was.
	Unanswered bool

	checkHighest func() error // of the session that it came from, if any
}

// A Folder of the tree, as one tool reads it.
type Folder struct {
	Reader *session.Reader
	// EndLive makes a list end with a server that has just answered. apt's own method
	// asks each in turn for a file that is absent, and fails if the last one is down.
	EndLive bool

	options session.Options
	tool    pinlist.Tool
	path    string
}

// Open contacts no server. The path may hold the tool's variables.
func Open(options session.Options, tool pinlist.Tool, path string) (*Folder, error) {
	reader, err := session.Open(options)
	if err != nil {
		return nil, err
	}
	return &Folder{Reader: reader, options: options, tool: tool, path: path}, nil
}

// Close ends the reader's background work.
func (f *Folder) Close() error { return f.Reader.Close() }

// A Choice opens the version to list. The caller will read the expected folder.
type Choice func(ctx context.Context, r *session.Reader, expected string) (*session.Session, error)

// Newest chooses the newest version that a stock tool should read. That is the mirrors', while they are only just
// behind the origin, if it has the folder and all else that the tool's command needs.
func (f *Folder) Newest(needs session.Needs) Choice {
	return func(ctx context.Context, r *session.Reader, expected string) (*session.Session, error) {
		all := session.Needs{Paths: append([]string{expected}, needs.Paths...), AtLeast: needs.AtLeast}
		if len(needs.Paths) == 0 && expected != f.path {
			all.Lacks = lacksAMatch(f.path)
		}
		return r.PinOnMirrors(ctx, all)
	}
}

// OriginsHead chooses the newest version that has been published.
func OriginsHead(ctx context.Context, r *session.Reader, _ string) (*session.Session, error) {
	return r.PinOrigin(ctx)
}

// At chooses a version by its number.
func At(version uint64) Choice {
	return func(ctx context.Context, r *session.Reader, expected string) (*session.Session, error) {
		return r.At(ctx, version, expected)
	}
}

// List returns the folder's URLs in the chosen version.
func (f *Folder) List(ctx context.Context, choose Choice) (List, error) {
	fixed := f.tool.FixedPart(f.path)
	s, err := choose(ctx, f.Reader, fixed)
	if err != nil {
		return List{}, err
	}
	defer s.Close()
	item, err := s.Resolve(ctx, fixed)
	if err != nil {
		return List{}, err
	}
	if item.Kind != manifest.Dir {
		return List{}, fail.As(fail.ErrUsage, "--path: %q is not a folder", fixed)
	}
	version := s.Root().Version
	servers := s.Holders(ctx)
	if len(f.options.Mirrors) == 0 {
		servers = slices.DeleteFunc(servers, pinlist.NamesVersion)
	}
	if len(servers) == 0 && f.options.HTTPSOnly {
		return List{}, fail.As(fail.ErrUnavailable, "no HTTPS server holds version %d; origin_urls in repo.toml gives the origin HTTPS addresses", version)
	}
	if len(servers) == 0 {
		return List{}, fail.As(fail.ErrUnavailable, "no server that can be reached holds version %d", version)
	}
	if f.EndLive && len(servers) > 1 {
		if live := f.Reader.Answering(ctx, version, servers); len(live) > 0 {
			servers = servers[:slices.Index(servers, live[len(live)-1])+1]
		}
	}
	return List{Version: version, URLs: f.tool.URLs(servers, version, f.path), checkHighest: s.CheckHighest}, nil
}

// Raise writes a list to a file, but never one below the file's or below what this client
// has seen meanwhile. It chooses again if another process gets in its way.
func (f *Folder) Raise(ctx context.Context, file string, choose Choice) (List, error) {
	for {
		list, err := f.List(ctx, choose)
		if err != nil {
			return List{}, err
		}
		err = f.write(file, list, list.checkHighest)
		if !errors.Is(err, session.ErrStale) && !errors.Is(err, pinlist.ErrSuperseded) {
			return list, err
		}
	}
}

// Save writes a list to a file, unless that names a higher version.
func (f *Folder) Save(file string, list List) error {
	for {
		if err := f.write(file, list, func() error { return nil }); !errors.Is(err, pinlist.ErrSuperseded) {
			return err
		}
	}
}

func (f *Folder) write(file string, list List, lastCheck func() error) error {
	if err := pinlist.Raise(file, f.tool.Format(list.URLs), list.Version, lastCheck); err != nil {
		return fmt.Errorf("write %s: %w", file, err)
	}
	return nil
}

// Read returns the list in a file. Its version is 0 if there is none.
func (f *Folder) Read(file string) (List, error) {
	version, servers, err := pinlist.Read(file)
	return List{Version: version, URLs: f.tool.URLs(servers, version, f.path)}, err
}

// Renew replaces the list in a file with its [Folder.Renewal].
func (f *Folder) Renew(ctx context.Context, file string, newest Choice, notices io.Writer) (List, error) {
	for {
		before, err := f.Read(file)
		if err != nil {
			return List{}, err
		}
		list, changed, err := f.Renewal(ctx, file, newest, notices)
		if err != nil {
			return List{}, err
		}
		if !changed {
			return list, nil
		}
		err = f.write(file, list, func() error { return f.checkNotRaised(file, before.Version, list.Version) })
		if !errors.Is(err, pinlist.ErrSuperseded) {
			return list, err
		}
	}
}

// checkNotRaised fails if another process has moved a file from one version to above another.
func (f *Folder) checkNotRaised(file string, from, above uint64) error {
	now, err := f.Read(file)
	if err != nil {
		return err
	}
	if now.Version > max(from, above) {
		return pinlist.ErrSuperseded
	}
	return nil
}

// Renewal is for a tool that is about to install from an index that it fetched long
// ago, under the list in a file. The result begins with a server that has just answered. If none
// in the list has its version, it has others that do.
// If the version has expired, the result is of the newest. The tool
// checks each package against the hash in its index, so it can still install those that
// haven't changed, and fails on the others.
func (f *Folder) Renewal(ctx context.Context, file string, newest Choice, notices io.Writer) (list List, changed bool, err error) {
	version, servers, err := pinlist.Read(file)
	if err != nil {
		return List{}, false, err
	}
	if version == 0 {
		list, err = f.List(ctx, newest)
		return list, true, err
	}
	listed := List{Version: version, URLs: f.tool.URLs(servers, version, f.path)}

	// A package manager is waiting, so the two searches share the timeout.
	checking, cancel := context.WithTimeout(ctx, f.options.Timeout/2)
	defer cancel()
	finding, cancel := context.WithTimeout(ctx, f.options.Timeout)
	defer cancel()
	allowed := f.allowed(servers)
	holder, lack := f.Reader.FirstHolder(checking, version, allowed)
	if lack == nil {
		others := slices.DeleteFunc(allowed, func(server string) bool { return server == holder })
		list = List{Version: version, URLs: f.tool.URLs(append([]string{holder}, others...), version, f.path)}
		return list, !slices.Equal(list.URLs, listed.URLs), nil
	}
	list, err = f.List(finding, At(version))
	if err == nil {
		return list, true, nil
	}
	if errors.Is(errors.Join(lack, err), fail.ErrExpired) {
		fmt.Fprintf(notices, "slipway: the package index is from version %d, which has expired. If a package is not found, run: %s\n", version, f.tool.UpdateCommand())
		list, err = f.List(ctx, newest)
		return list, true, err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fail.As(fail.ErrUnavailable, "no server gave version %d in time: %w", version, err)
	}
	if errors.Is(err, fail.ErrUnavailable) && f.Reader.SeemsYoung(version) && len(allowed) == len(servers) { // as on a machine that is offline
		listed.Unanswered = true
		return listed, false, nil
	}
	return List{}, false, err
}

// StillAllowed returns a file's list without the servers that the options no longer allow.
func (f *Folder) StillAllowed(file string) List {
	version, servers, _ := pinlist.Read(file) // none, if it can't be read
	return List{Version: version, URLs: f.tool.URLs(f.allowed(servers), version, f.path)}
}

// allowed returns those of a list's servers that the options allow, which may have changed since it was written.
// Named servers return to the order in which they were named.
func (f *Folder) allowed(listed []string) (servers []string) {
	candidates := listed
	if len(f.options.Mirrors) > 0 {
		candidates = f.options.Mirrors
	}
	for _, server := range candidates {
		server = strings.TrimRight(server, "/")
		if slices.Contains(listed, server) && (!f.options.HTTPSOnly || strings.HasPrefix(server, "https://")) {
			servers = append(servers, server)
		}
	}
	return servers
}

// IsListedIn reports whether a file has a list for this folder, and not for another.
func (f *Folder) IsListedIn(file string) bool {
	text, errText := os.ReadFile(file)
	list, errList := f.Read(file)
	return errors.Join(errText, errList) == nil && list.Version != 0 && string(text) == f.tool.Format(list.URLs)
}
