// The module's name lets it import the product's internal packages. Run: go run -mod=mod . -help
module github.com/harborline/slipway/cell-shapes

go 1.26.8

require github.com/harborline/slipway v0.0.0

require (
	github.com/PlakarKorp/go-cdc-chunkers v1.1.0 // indirect
	github.com/klauspost/compress v1.20.5 // indirect
	github.com/klauspost/cpuid/v2 v2.0.12 // indirect
	github.com/zeebo/blake3 v0.2.4 // indirect
)

replace github.com/harborline/slipway => ../../..
