package origin

import (
	"context"
	"path"
	"regexp"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
)

var (
	listOfHashes = regexp.MustCompile(`(?i)(sums|checksum)(\.(txt|json|md5|sha\d*|asc|gpg|sig|sign))*$`)
	aLog         = regexp.MustCompile(`(?i)(^|[^a-z])logs?([^a-z0-9]|$)`)
	pipsPage     = regexp.MustCompile(`(^|/)simple/([^/]+/)?index\.(html|json)$`)
	// otherIndex matches those of Helm, opkg, R and a flat apt repository.
	otherIndex = regexp.MustCompile(`(^|/)(index\.yaml|Packages\.(manifest|filelist|stamps)|PACKAGES(\.gz|\.rds)?|Contents-[\w-]+(\.gz|\.xz)?)$`)
)

// byProducts are the paths of a reverted version that other jobs with its id may change: package managers' indexes and
// lists of hashes. A rerun may name its archives anew, and so look like such a job. A path in doubt is therefore none.
type byProducts struct {
	reverted, after manifest.Tree
	// These say what the reverted version brought. An archive may be a package, or the run's own artifact.
	hadPackage, hadArchive, hadPacmans bool
}

// note takes each path of the reverted version.
func (b *byProducts) note(file string) {
	b.hadPacmans = b.hadPacmans || filename.IsPacmans(path.Base(file))
	if !b.hadPackage && filename.KindOf(file) == filename.Package {
		b.hadPackage = filename.IsBuilt(file)
		b.hadArchive = b.hadArchive || b.hadPackage || !aLog.MatchString(file)
	}
}

// include reports whether a change of such a path may be another job's.
func (b *byProducts) include(ctx context.Context, c manifest.Change) (bool, error) {
	_, mayBeOthers := filename.UnlessPacmans(c.Path)
	isIndex := filename.IsRewritten(c.Path) && (b.hadPacmans || !mayBeOthers)
	if filename.KindOf(c.Path) == filename.HashedIndex { // which any job may make or prune
		return true, nil
	}
	if b.hadPackage && (isIndex || pipsPage.MatchString(c.Path)) { // its very bytes may recur, as in a list of projects
		return true, nil
	}
	if was, err := b.reverted.Find(ctx, c.Path); err != nil || was.Same(c.New) || (c.Old.Kind == manifest.Absent && !b.hadArchive) {
		return false, err
	}
	if isIndex || (!filename.IsVersioned(c.Path) && listOfHashes.MatchString(c.Path)) {
		return true, nil
	}
	if b.hadPackage && path.Base(c.Path) == "index.html" {
		return b.isCondaFolder(ctx, path.Dir(c.Path))
	}
	return b.hadArchive && (pipsPage.MatchString(c.Path) || otherIndex.MatchString(c.Path)), nil
}

// isCondaFolder takes a channel, or one of its platforms.
func (b *byProducts) isCondaFolder(ctx context.Context, folder string) (bool, error) {
	for _, index := range []string{"repodata.json", "noarch/repodata.json"} {
		if found, err := b.after.Find(ctx, path.Join(folder, index)); err != nil || found.Kind == manifest.File {
			return err == nil, err
		}
	}
	return false, nil
}

// mayBeByProduct goes by a name alone.
func mayBeByProduct(file string) bool {
	return filename.IsRewritten(file) || pipsPage.MatchString(file) || otherIndex.MatchString(file) || listOfHashes.MatchString(file)
}
