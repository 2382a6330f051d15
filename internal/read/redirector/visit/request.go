package visit

import (
	"path"
	"strings"

	"github.com/harborline/slipway/internal/format/filename"
)

// A Role is what a file is to the client that asks for it.
type Role uint8

const (
	// Index must agree with all else that the client reads.
	Index Role = iota
	// Entry is an index at which a repository begins. It changes whenever another index beneath its folder does, and so stands for them.
	Entry
	// File must agree with indexes, such as its signature, but not with other files.
	File
)

// A Request is what counts of one.
type Request struct {
	Path string
	Role Role
	// Looks says that the client keeps nothing of the answer, as with HEAD.
	Looks bool
	// Copies says that it looks at a folder, as a tool that copies a tree does once in each command.
	Copies bool
	// Follows says that the client found the path in a page, as a recursive wget does.
	Follows bool
	// Syncs says that the client keeps what it lists, and keeps its own copy of a file if the answer to a HEAD fits that, as rclone does.
	Syncs bool
	// compares says that this is such a HEAD.
	compares bool
	// Opens says that it is the first on its connection, of a client that keeps its connections until its command ends, as uv, pip and rclone do.
	// Reuses says that it is a later one.
	Opens, Reuses bool
	// Builds says that after a source package the client starts a child, which may ask for pages that its parent keeps, as pip does.
	Builds bool
	// Continues says that the request is known to be in the middle of a command, so that it moves nothing.
	Continues bool
	// Overlaps says that the client may ask for several entry points at once. Any other asks for each in turn.
	Overlaps bool
	// Parallel says that it always does, as conda and its kin do.
	Parallel bool
	// Refetches says that one command may ask for any number of them again, as dnf 5 does once it has imported their keys.
	Refetches bool
}

// width returns how many entry points a client asks for at once, if it does so at all.
func (r Request) width() int {
	if r.Refetches {
		return 3
	}
	return 5
}

// wide returns how many entry points a client must ask for again to show that they are no retries.
func (r Request) wide() int { return min(wideRound, r.width()) }

// From fills in what is known of a client's habits. loose says that it is a plain downloader, and asks for no repository's index.
func (r Request) From(method, agent string, kind filename.Kind, loose bool) Request {
	isHead, name := method == "HEAD", path.Base(r.Path)
	switch {
	case kind == filename.EntryPoint && strings.HasPrefix(agent, "ZYpp "):
		// zypper begins each reading of a repository with HEAD, and has the signature before it gets the file.
		if isHead {
			r.Role, r.Refetches, isHead = Entry, true, false
		}
	case kind == filename.EntryPoint:
		r.Role, r.Overlaps, r.Refetches = Entry, name != "InRelease" && name != "Release", name == "repomd.xml"
		r.Parallel = strings.Contains(name, "repodata")
	case kind == filename.Package, kind == filename.Other && loose && !filename.MayDescribeAnother(r.Path):
		r.Role = File
	}
	r.compares = isHead && r.Syncs
	r.Looks = r.Looks || isHead && !r.compares
	return r
}
