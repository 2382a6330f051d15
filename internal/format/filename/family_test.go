package filename

import "testing"

func TestAFamilyIsAPackagesVersions(t *testing.T) {
	families := [][]string{
		{"pool/libc6_2.36-9_amd64.deb", "pool/libc6_2.36-9+deb12u1_amd64.deb"},
		{"pool/libc6_2.36-9_arm64.deb"}, {"pool/libc6-dev_2.36-9_amd64.deb"}, {"other/libc6_2.36-9_amd64.deb"},
		{"gcc-c++-13.2-4.fc39.x86_64.rpm", "gcc-c++-14.0-1.fc40.x86_64.rpm"}, {"gcc-c++-13.2-4.fc39.i686.rpm"},
		{"linux-6.1-1-x86_64.pkg.tar.zst", "linux-6.2-3-x86_64.pkg.tar.zst"}, {"linux-lts-6.1-1-x86_64.pkg.tar.zst"},
		{"numpy-1.26.4-py312h1_0.conda", "numpy-2.0.0-py312h2_0.conda"},
		{"file1.iso"}, {"file2.iso"},
	}
	seen := map[string]int{}
	for i, paths := range families {
		for _, path := range paths {
			if first, known := seen[Family(path)]; known && first != i || Family(path) != Family(paths[0]) {
				t.Errorf("%s is in the family %q", path, Family(path))
			}
			seen[Family(path)] = i
		}
	}
}
