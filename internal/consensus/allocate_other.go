//go:build !linux

package consensus

import "os"

// allocate holds no space back here, so a full disk needs an operator.
func allocate(*os.File, int64) {}
