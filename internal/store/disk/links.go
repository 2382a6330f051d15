package disk

import "syscall"

// dropIfShared deletes a file that has another hard link, as one in a backup made by cp -al has.
// Writing over it would change the backup, and deleting it later would free nothing.
func (d Dir) dropIfShared(name string) error {
	info, err := d.FS.Stat(d.Join(name))
	if err != nil {
		return nil //nolint:nilerr // there is none, or its user will meet the same error
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		return d.Remove(name)
	}
	return nil
}
