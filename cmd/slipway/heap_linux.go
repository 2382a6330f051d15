package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeap is about what a publish of a large index allocates.
const hugeHeap = 96 << 20

// useHugePages has the start of the heap mapped 2 MiB at a time. A process that
// lives for a tenth of a second otherwise spends a third of its CPU on page faults.
//
// Go has no setting for this. But the advice stays on memory that has been freed,
// and the runtime allocates from the lowest free address.
func useHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // a kernel without them only loses the saving
	runtime.GC()
}
