package filename

import "testing"

func TestOnlyAPackageManagersFilesAreBuilt(t *testing.T) {
	for file, want := range map[string]bool{
		"pool/a_1_all.deb": true, "os/a-1-1-any.pkg.tar.xz": true, "c/linux-64/a-1-0.tar.bz2": true, "dists/s/main/Packages.xz": true,
		"backup-2027-01-10.tar.bz2": false, "pool/a_1.orig.tar.xz": false, "site.zip": false,
	} {
		if IsBuilt(file) != want {
			t.Errorf("%s is built: %v", file, !want)
		}
	}
}
