package origin

import (
	"context"
	"path"
	"regexp"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
)

var (
	// listOfHashes matches one with any version, compression and signature, but not checksum.sh.
	listOfHashes = regexp.MustCompile(`(?i)(sums|checksum)([-_.](v?\d\w*|txt|json|md5|sha\d*|asc|gpg|\w*sig|sign|sigstore|bundle|pem|crt|cert|gz|xz|bz2|zst))*$|checksum\.sha\d+-[^/]*$`)
	aLog         = regexp.MustCompile(`(?i)(^|[^a-z])logs?([^a-z0-9]|$)`)
	pipsPage     = regexp.MustCompile(`(^|/)simple/([^/]+/)?index\.(v1_)?(html|json)$`)
	// otherIndex matches those of Helm, opkg, apk 3, FreeBSD, R and a flat apt repository.
	otherIndex = regexp.MustCompile(`(^|/)(index\.yaml|Packages\.(manifest|filelist|stamps)|packages\.adb|packagesite\.\w+|PACKAGES(\.gz|\.rds)?|Contents-[\w-]+(\.gz|\.xz)?|(Packages|Sources)\.diff/Index)$`)
	// apksIndex matches those of OpenWrt and F-Droid.
	apksIndex = regexp.MustCompile(`(^|/)index(-v\d)?\.(json|jar|xml)$`)
)

// byProducts are the paths of a reverted version that other jobs with its id may change: package managers' indexes and
// lists of hashes. A rerun may name its archives anew, and so look like such a job. A path in doubt is therefore none.
type byProducts struct {
	reverted, after manifest.Tree
	// These say what the reverted version brought. An archive may be a package, or the run's own artifact.
	hadPackage, hadArchive, hadPacmans, hadApk bool
}

// note takes each path of the reverted version.
func (b *byProducts) note(file string) {
	b.hadPacmans = b.hadPacmans || filename.IsPacmans(path.Base(file))
	b.hadApk = b.hadApk || path.Ext(file) == ".apk" || path.Ext(file) == ".ipk"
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
	if isIndex || (!filename.IsVersioned(c.Path) && listOfHashes.MatchString(c.Path)) || (b.hadApk && apksIndex.MatchString(c.Path)) {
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
	_, mayBeOthers := filename.UnlessPacmans(file)
	return (filename.IsRewritten(file) && !mayBeOthers) || pipsPage.MatchString(file) || otherIndex.MatchString(file) || listOfHashes.MatchString(file)
}
