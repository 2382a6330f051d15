package disk

// Control calls use with the file's descriptor, which stays open until use returns. Close
// waits for that, so use must wait for nothing but the disk.
func (f *File) Control(use func(fd uintptr)) error {
	if err := f.acquire(); err != nil {
		return err
	}
	defer f.mu.RUnlock()
	use(f.open.Fd())
	return nil
}
