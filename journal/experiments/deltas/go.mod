// Builds in a checkout of commit 02636ca.
// The module's name lets it import the lab's internal packages. Run: go run -mod=mod . PACKAGES SECURITY-PACKAGES
module github.com/harborline/slipway/cmd/slipway-lab/deltas

go 1.26.8

require github.com/harborline/slipway v0.0.0

replace github.com/harborline/slipway => ../../..
