package testdistro

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Dnf installs only as root.
var Dnf = Tool{
	Name: "dnf", Programs: []string{"dnf", "rpmbuild", "createrepo_c"},
	folder: func(repository string) string { return repository },
	pack:   packRPM, index: indexRPMs, settings: dnfSettings,
	update:  dnf + "makecache --refresh",
	install: dnf + "-y install app",
}

const dnf = "dnf -c dnf.conf --installroot $W/root --releasever 1 --setopt cachedir=$W/lists "

func run(ctx context.Context, program string, args ...string) error {
	if out, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

func packRPM(ctx context.Context, p pkg) (file string, content []byte, _ error) {
	dir, err := os.MkdirTemp("", "rpm-")
	if err != nil {
		return "", nil, err
	}
	defer os.RemoveAll(dir)
	spec := fmt.Sprintf("Name: %s\nVersion: %d\nRelease: 1\nSummary: none\nLicense: none\nBuildArch: noarch\n", p.name, p.release)
	for _, need := range p.needs {
		spec += "Requires: " + need + "\n"
	}
	spec += fmt.Sprintf("%%description\n%%install\ncp %s/payload %%{buildroot}/%s.txt\n%%files\n/%[2]s.txt\n", dir, p.name)
	for name, content := range map[string][]byte{"spec": []byte(spec), "payload": p.payload} {
		if err := write(filepath.Join(dir, name), content); err != nil {
			return "", nil, err
		}
	}
	if err := run(ctx, "rpmbuild", "-bb", "-D", "_topdir "+dir, "-D", "_tmppath "+dir, "-D", "__os_install_post %{nil}", dir+"/spec"); err != nil {
		return "", nil, err
	}
	file = fmt.Sprintf("%s-%d-1.noarch.rpm", p.name, p.release)
	content, err = os.ReadFile(filepath.Join(dir, "RPMS/noarch", file))
	return file, content, err
}

func indexRPMs(ctx context.Context, dir, repository string, _ []built) error {
	return run(ctx, "createrepo_c", "--no-database", filepath.Join(dir, repository))
}

func dnfSettings(urls []string) map[string]string {
	conf := "[main]\nreposdir=$W/none\nplugins=0\ngpgcheck=0\nskip_if_unavailable=False\n"
	for _, repository := range repositories {
		conf += fmt.Sprintf("[%s]\nname=%[1]s\nbaseurl=%s/%[1]s\n", repository, strings.Join(urls, "/"+repository+" "))
	}
	return map[string]string{"dnf.conf": conf}
}
