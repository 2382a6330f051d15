// Builds in a checkout of commit 1dc93d8.
// The module's name lets it import the lab's internal packages. Run: go run -mod=mod .
module github.com/harborline/slipway/cmd/slipway-lab/chunk-size

go 1.26.8

require github.com/harborline/slipway v0.0.0

replace github.com/harborline/slipway => ../../..
