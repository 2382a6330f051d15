package visit

import (
	"path"
	"slices"
	"strings"
	"time"
)

// A recursive wget or rclone begins with a listing, and makes none twice. It counts as having read the whole of each folder that it copies.

// copiesAgain reports whether a request that follows a silence begins another copy. That waits for a [Pause] only if other machines' files may be at stake.
func (t Trail) copiesAgain(r Request, quiet time.Duration) bool {
	if !r.Copies {
		return false
	}
	// Even a copy's first request may seem to follow a link, if its user has given it a Referer.
	mayHurry := t.hasCopied() && !r.Follows
	isFree := quiet >= Pause && len(t.Owed) == 0 || mayHurry && (t.Stale > Patience || !slices.ContainsFunc(t.Reads, isNoFolder))
	return isFree && slices.Contains(t.Folders, r.Path) || mayHurry && t.Stale > MaxStale
}

// runsAgain reports whether a job of several rclone commands begins again, with the request that began its visit.
// A command that has only stalled would use a connection that it has, until that is closed as idle.
func (t Trail) runsAgain(r Request, quiet time.Duration) bool {
	return r.Syncs && r.Opens && quiet >= Pause && quiet < keptOpen && len(t.Owed) == 0 && t.hasCopied() && t.Reads[0].Path == r.Path
}

func (t Trail) hasCopied() bool { return t.Copying && slices.ContainsFunc(t.Reads, Read.isFolder) }

func isNoFolder(read Read) bool { return !read.isFolder() }

// noteListing notes one that follows a silence. A script that has read other things, and then lists a folder twice, is no copy.
func (t *Trail) noteListing(r Request, quiet time.Duration) {
	// The tool may first have asked for the folder as a file.
	t.Reads = slices.DeleteFunc(slices.Clone(t.Reads), func(read Read) bool { return read.Path+"/" == r.Path })
	if len(t.Reads) == 0 || r.Syncs { // a file that rclone then fetches again is no poll
		t.Rounds = Rounds{}
	}
	polls := !r.Syncs && t.Stale > Patience && t.hasCopied() // a script that waits for a release may never pause
	begins := (r.Syncs || r.Follows) && !t.Copying || !r.Follows && (len(t.Reads) == 0 || polls || quiet >= Pause && (r.Syncs || t.hasCopied()))
	t.Folders = slices.Clone(t.Folders)
	for i, folder := range t.Folders {
		switch {
		case folder+"/" == r.Path:
			t.Folders[i] = r.Path
		case folder != r.Path && strings.HasPrefix(folder, r.Path):
			t.Folders[i], begins = strings.TrimSuffix(folder, "/"), true
		}
	}
	if begins && len(r.Path) <= maxPath && !slices.Contains(t.Folders, r.Path) {
		t.Folders = append(t.Folders[max(len(t.Folders)-maxFolders+1, 0):], r.Path)
	}
	t.Copying = true
}

// noteProbe notes that rclone asks whether a path is a file. It asks that of a folder only as it begins to copy it.
func (t *Trail) noteProbe(file string) {
	if i := slices.Index(t.Folders, file); i >= 0 {
		t.Folders = slices.Clone(t.Folders)
		t.Folders[i] += "/"
	}
}

// copied returns the visit after a request of a folder's copy, which keeps its version. With the role of a [File], it holds no later download back.
func (v Visit) copied(folder string, role Role, offer Offer, now time.Time) Visit {
	if v, _ = v.at(now); offer.Version > v.Version {
		v.Stale = max(v.Stale, 1)
	}
	i := slices.IndexFunc(v.Reads, func(read Read) bool {
		return read.Path != anything && read.isFolder() && strings.HasPrefix(folder, read.Path)
	})
	switch {
	case i >= 0:
	case folder == anything || v.find(anything) >= 0:
		i = v.addAnything(role)
	default:
		i = v.add(Read{Path: folder, Role: role})
	}
	v.Reads[i].Quiet = 0
	return v
}

// folderOf returns the folder whose listing has a file, or another folder.
func folderOf(file string) string {
	folder, _ := path.Split(strings.TrimSuffix(file, "/"))
	return folder
}
