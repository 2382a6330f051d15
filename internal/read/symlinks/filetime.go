package symlinks

import "github.com/harborline/slipway/internal/format/manifest"

// FileTime returns the time that HTTP, a mount or an export gives a file. It rises whenever a path's content changes:
// by a publish of the file, by one of a symlink on the way, or by a recovery that loses a later version.
//
// links may be nil if the entry is from [manifest.Tree.Resolve], which takes account of those that it follows.
// recovered is the time of the last recovery that may have changed the file, or 0.
func FileTime(file manifest.Item, links Times, recovered int64) int64 {
	return max(file.Stamp, links.At(file.Path), recovered)
}
