//go:build !linux

package export

import "os"

// dropCachedPages does nothing, since there is no portable call for it.
func dropCachedPages(*os.File) error { return nil }
