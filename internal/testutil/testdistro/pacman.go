package testdistro

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
)

// Pacman installs only as root.
var Pacman = Tool{
	Name: "pacman", Programs: []string{"pacman"},
	folder: func(repository string) string { return repository },
	pack:   packPacman, index: indexPacman, settings: pacmanSettings,
	update:  pacman + "-Sy",
	install: "rm -rf lists/local; " + pacman + "-S app",
}

const pacman = "mkdir -p lists root/cache; pacman --config pacman.conf --noconfirm "

func packPacman(_ context.Context, p pkg) (string, []byte, error) {
	info := fmt.Appendf(nil, "pkgname = %s\npkgver = %d-1\narch = any\n", p.name, p.release)
	for _, need := range p.needs {
		info = fmt.Appendf(info, "depend = %s\n", need)
	}
	return fmt.Sprintf("%s-%d-1-any.pkg.tar.zst", p.name, p.release), zstdOf(tarOf(member{".PKGINFO", info}, member{p.name + ".txt", p.payload})), nil
}

func indexPacman(_ context.Context, dir, repository string, packages []built) error {
	var entries []member
	for _, p := range packages {
		desc := fmt.Appendf(nil, "%%FILENAME%%\n%s\n\n%%NAME%%\n%s\n\n%%VERSION%%\n%d-1\n\n%%CSIZE%%\n%d\n\n%%SHA256SUM%%\n%x\n\n%%ARCH%%\nany\n\n",
			p.file, p.name, p.release, len(p.content), sha256.Sum256(p.content))
		if len(p.needs) > 0 {
			desc = fmt.Appendf(desc, "%%DEPENDS%%\n%s\n\n", strings.Join(p.needs, "\n"))
		}
		entries = append(entries, member{fmt.Sprintf("%s-%d-1/desc", p.name, p.release), desc})
	}
	return write(filepath.Join(dir, repository, repository+".db"), zstdOf(tarOf(entries...)))
}

func pacmanSettings(urls []string) map[string]string {
	conf := "[options]\nRootDir = $W/root\nDBPath = $W/lists\nCacheDir = $W/root/cache\nLogFile = /dev/null\nGPGDir = $W/gnupg\nSigLevel = Never\n"
	for _, repository := range repositories {
		conf += "[" + repository + "]\n"
		for _, url := range urls {
			conf += "Server = " + url + "/$repo\n"
		}
	}
	return map[string]string{"pacman.conf": conf}
}
