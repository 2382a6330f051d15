// Package symlinks dates files for readers that follow symlinks by themselves, as the kernel does.
//
// rsync and web servers go by size and time, and the files of a publish share a time: after
// current is repointed from r1 to r2, a client would keep r1's VERSION. So a file's time must
// be no earlier than that of any symlink that leads to it.
package symlinks

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
)

// maxFollowed is how many symlinks Linux follows in one path.
const maxFollowed = 40

type symlink struct {
	target string
	stamp  int64
}

// A Set has all the symlinks of a tree, by path.
type Set map[string]symlink

// Add puts a symlink in the set. It copies the strings, which may share their memory with a whole manifest node.
func (links Set) Add(path string, link manifest.Entry) {
	links[strings.Clone(path)] = symlink{strings.Clone(link.Target), link.Stamp}
}

// All yields the symlinks in no order.
func (links Set) All(yield func(manifest.Item) bool) {
	for path, link := range links {
		if !yield(manifest.Item{Path: path, Entry: manifest.Entry{Kind: manifest.Symlink, Target: link.target, Stamp: link.stamp}}) {
			return
		}
	}
}

// Targets yields the real path that each symlink leads to, whether or not anything is there.
func (links Set) Targets(yield func(string) bool) {
	for path := range links {
		if link, ok := links.resolve(path); ok && !yield(link.target) {
			return
		}
	}
}

// ByTarget returns the symlinks that lead to each real path.
func (links Set) ByTarget() map[string][]string {
	paths := map[string][]string{}
	for path := range links {
		if link, ok := links.resolve(path); ok {
			paths[link.target] = append(paths[link.target], path)
		}
	}
	return paths
}

// resolve returns the real path that a path leads to, with the latest stamp of the symlinks
// on its way. It fails for one that loops or leaves the tree.
func (links Set) resolve(path string) (found symlink, ok bool) {
	for followed := 0; path != ""; {
		var name string
		name, path, _ = strings.Cut(path, "/")
		next := manifest.Join(found.target, name)
		link, isLink := links[next]
		switch {
		case name == "" || name == ".":
		case name == ".." && found.target == "":
			return symlink{}, false
		case name == "..":
			found.target = manifest.Parent(found.target)
		case !isLink:
			found.target = next
		case followed == maxFollowed || strings.HasPrefix(link.target, "/"):
			return symlink{}, false
		default:
			followed++
			path = link.target + "/" + path
			found.stamp = max(found.stamp, link.stamp)
		}
	}
	return found, true
}

// Times holds the latest stamp of the symlinks that lead to each path, by the path's hash.
type Times map[uint64]int64

var pathSeed = maphash.MakeSeed()

// Times passes each symlink's stamp to its target, and on through the symlinks beneath that.
func (links Set) Times() Times {
	type resolved struct {
		path string
		symlink
	}
	var byPath []resolved
	for path := range links {
		if link, ok := links.resolve(path); ok {
			byPath = append(byPath, resolved{path, link})
		}
	}
	slices.SortFunc(byPath, func(a, b resolved) int { return strings.Compare(a.path, b.path) })
	latestFirst := slices.SortedFunc(slices.Values(byPath), func(a, b resolved) int { return cmp.Compare(b.stamp, a.stamp) })

	times := Times{}
	for _, link := range latestFirst {
		for targets := []string{link.target}; len(targets) > 0; targets = targets[1:] {
			key := maphash.String(pathSeed, targets[0])
			if _, reached := times[key]; reached {
				continue
			}
			times[key] = link.stamp
			folder := strings.TrimPrefix(targets[0]+"/", "/")
			i, _ := slices.BinarySearchFunc(byPath, folder, func(r resolved, path string) int { return strings.Compare(r.path, path) })
			for ; i < len(byPath) && strings.HasPrefix(byPath[i].path, folder); i++ {
				targets = append(targets, byPath[i].target)
			}
		}
	}
	return times
}

// At returns the latest stamp of the symlinks that lead to a path or to a folder above it.
func (t Times) At(path string) int64 {
	stamp := t[maphash.String(pathSeed, "")]
	for ; path != ""; path = manifest.Parent(path) {
		stamp = max(stamp, t[maphash.String(pathSeed, path)])
	}
	return stamp
}
