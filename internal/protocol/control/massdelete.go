package control

// A Deletion is how many files a publish deletes, symlinks included, and how many entries of any kind.
type Deletion struct{ Files, Entries uint64 }

// SmallDeletion is what the mass-delete guard lets through, whatever share it is, if a file is left. A job that
// replaces two nightly images of three would otherwise have to turn the guard off for good.
var SmallDeletion = Deletion{Files: 10, Entries: 100}

// Within reports whether neither count is above the limit's.
func (d Deletion) Within(limit Deletion) bool {
	return d.Files <= limit.Files && d.Entries <= limit.Entries
}
