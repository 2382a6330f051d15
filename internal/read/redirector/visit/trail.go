package visit

import (
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// A Trail is what a visit has done. Its durations count up to [Visit.Last], so it needs no clock to travel.
type Trail struct {
	Reads []Read `json:"reads,omitempty"`
	// Owed has the paths whose answers are taking long, and aren't known to have ended.
	Owed []string `json:"owed,omitempty"`
	// Buffered is how much longer the client may be reading answers that a proxy has taken in for it.
	Buffered time.Duration `json:"buffered,omitempty"`
	// Stale is how long a changed read has kept the visit from the newest version.
	Stale  time.Duration `json:"stale,omitempty"`
	Rounds Rounds        `json:"rounds,omitzero"`
	// Next, if it is above the visit's version, is that to which the command under way is expected to move.
	Next uint64 `json:"next,omitempty"`
	// Folders are those whose listings seem to have begun a command, by a tool that copies them.
	// One lacks its last slash while the copy of a folder above it has yet to come to it.
	Folders []string `json:"listed,omitempty"`
	// Copying says that such a tool has listed any folder.
	Copying bool `json:"copying,omitempty"`
	// Refused says that a request has been refused, since the visit's version is gone.
	Refused bool `json:"refused,omitempty"`
}

// A Read is a file that the command under way may have read.
type Read struct {
	Path string `json:"path"`
	Role Role   `json:"role,omitempty"`
	// Quiet is the time since it, or anything that it stands for, was given.
	Quiet time.Duration `json:"quiet,omitempty"`
	// Hold is how much longer a request for it is being held.
	Hold time.Duration `json:"hold,omitempty"`
	// Asks counts the requests for it since [Patience] ran out.
	Asks int `json:"asks,omitempty"`
	// Awaited says that a command seems to have begun since it was last asked for.
	Awaited bool `json:"awaited,omitempty"`
	// Checking says that an entry point's signature has been read, but not yet its list. dnf may be asking about the key, and then fetches it again.
	Checking bool `json:"checking,omitempty"`
}

// Unknown is the trail of a visit of which only the version is known.
func Unknown() Trail { return Trail{Reads: []Read{{Path: anything}}} }

// HasEntry reports whether the client has asked for an entry point, which makes it a package manager.
func (t Trail) HasEntry() bool {
	return slices.ContainsFunc(t.Reads, func(read Read) bool { return read.Role == Entry })
}

func (t Trail) find(path string) int {
	return slices.IndexFunc(t.Reads, func(read Read) bool { return read.Path == path })
}

func (t Trail) holdsAnother(r Request) bool {
	return slices.ContainsFunc(t.Reads, func(read Read) bool { return read.Hold > 0 && read.Path != r.Path })
}

// covers reports whether a read is of a file, or of the entry point beneath whose folder that is.
func (read Read) covers(file string) bool {
	folder, _ := path.Split(read.Path)
	return read.Path == file || read.Role == Entry && strings.HasPrefix(file, folder)
}

// standsFor reports whether an entry point that has been read stands for another file.
func (t Trail) standsFor(r Request) bool {
	return r.Role != Entry && slices.ContainsFunc(t.Reads, func(read Read) bool { return read.Role == Entry && read.covers(r.Path) })
}

// touch notes that a file is being read, and so its repository.
func (t *Trail) touch(file string) {
	for i, read := range t.Reads {
		if read.covers(file) {
			t.Reads[i].Quiet = 0
			t.Reads[i].Checking = file == read.Path+".asc" || read.Checking && !strings.Contains(path.Base(file), "primary")
			t.Rounds.Listed = t.Rounds.Listed || read.Path != file
		}
	}
}

// give notes that a request is being answered.
func (t *Trail) give(r Request) {
	if t.standsFor(r) {
		t.touch(r.Path)
		return
	}
	i := t.find(r.Path)
	if i < 0 {
		i = t.add(Read{Path: r.Path, Role: r.Role})
	}
	t.Reads[i].Quiet, t.Reads[i].Hold, t.Reads[i].Awaited, t.Reads[i].Checking = 0, 0, false, false
}

// isVague reports whether a read may stand for files that were never read.
func (read Read) isVague() bool {
	return read.Path == anything || strings.HasSuffix(read.Path, Wildcard)
}

func (read Read) isFile() bool { return read.Role == File && !read.isFolder() }

// isFolder reports whether a read is of all beneath a folder, as that of [anything] is of the top one.
func (read Read) isFolder() bool { return read.Path == anything || strings.HasSuffix(read.Path, "/") }

// add returns the place of a new read. One for which there is no room counts as a read of [anything].
func (t *Trail) add(read Read) int {
	if files := len(t.Reads) - len(slices.DeleteFunc(slices.Clone(t.Reads), Read.isFile)); read.isFile() && files >= maxFiles && !t.joinFiles() {
		oldest := slices.IndexFunc(t.Reads, Read.isFile)
		t.Reads = slices.Delete(t.Reads, oldest, oldest+1)
		t.addAnything(File)
	}
	if len(t.Reads) >= maxReads || len(read.Path) > maxPath {
		return t.addAnything(read.Role)
	}
	t.Reads = append(t.Reads, read)
	return len(t.Reads) - 1
}

// joinFiles makes one read, with a [Wildcard], of the two files of a folder whose paths begin most alike. It reports whether a folder has two.
func (t *Trail) joinFiles() bool {
	kept, dropped, longest := 0, 0, -1
	for i, one := range t.Reads {
		for j, other := range t.Reads[:i] {
			if !one.isFile() || !other.isFile() {
				continue
			}
			a, b := strings.TrimSuffix(one.Path, Wildcard), strings.TrimSuffix(other.Path, Wildcard)
			n := sharedLength(a, b)
			if n > longest && !strings.Contains(a[n:], "/") && !strings.Contains(b[n:], "/") {
				kept, dropped, longest = j, i, n
			}
		}
	}
	if longest >= 0 {
		t.Reads[kept] = Read{Path: t.Reads[kept].Path[:longest] + Wildcard, Role: File, Quiet: min(t.Reads[kept].Quiet, t.Reads[dropped].Quiet)}
		t.Reads = slices.Delete(t.Reads, dropped, dropped+1)
	}
	return longest >= 0
}

// sharedLength returns that of the whole characters with which two texts both begin.
func sharedLength(a, b string) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	for n > 0 && n < len(a) && !utf8.RuneStart(a[n]) {
		n--
	}
	return n
}

// addAnything returns the place of the read of [anything]. That is a file only while it stands for nothing else.
func (t *Trail) addAnything(role Role) int {
	i := t.find(anything)
	if i < 0 {
		i, t.Reads = len(t.Reads), append(t.Reads, Read{Path: anything, Role: File})
	}
	if role != File {
		t.Reads[i].Role = Index
	}
	return i
}

// settle forgets any answer that is owed for a path, and reports whether there was one.
func (t *Trail) settle(path string) bool {
	before := len(t.Owed)
	t.Owed = slices.DeleteFunc(t.Owed, func(owed string) bool { return owed == clip(path) })
	return len(t.Owed) < before
}

func clip(path string) string { return path[:min(len(path), maxPath)] }
