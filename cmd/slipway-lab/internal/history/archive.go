package history

// An archive run keeps an apt repository in its folder.
const (
	// PackageList names the packages, and ReleaseFile names that.
	PackageList = "apt/dists/s/main/binary-amd64/Packages"
	ReleaseFile = "apt/dists/s/Release"
	// PackageSuffix ends every path that is declared write-once.
	PackageSuffix = ".deb"
)

// KeyKind is what a job's key may do.
type KeyKind string

// The kinds of key.
const (
	JobKey     KeyKind = "job"
	AddOnlyKey KeyKind = "add-only"
	RevokedKey KeyKind = "revoked"
)
