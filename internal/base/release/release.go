// Package release says which release of Slipway this source is.
package release

// Version is in the source, not taken from a git tag, so that a build from a
// shallow clone or an archive says it too. It matches the top of CHANGELOG.md.
const Version = "0.9.0"
