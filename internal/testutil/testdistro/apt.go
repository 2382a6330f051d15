package testdistro

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// Apt has a suite for each repository, with no by-hash, so each list must match its Release.
var Apt = Tool{
	Name: "apt", Programs: []string{"apt-get", "dpkg"},
	folder: func(string) string { return "pool" },
	pack:   packDeb, index: indexDebs, settings: aptSettings,
	update:  aptPrelude + "apt-get -q update --error-on=any",
	install: aptPrelude + "apt-get -qy install app",
}

// AptInFolders is [Apt] with a folder for each package, as in Debian's pool.
func AptInFolders() Tool {
	tool := Apt
	tool.pack = func(ctx context.Context, p pkg) (string, []byte, error) {
		file, content, err := packDeb(ctx, p)
		return p.name + "/" + file, content, err
	}
	return tool
}

const aptPrelude = "export APT_CONFIG=$W/apt.conf; mkdir -p lists/partial empty root/cache root/log root/var/lib/dpkg/updates; touch root/var/lib/dpkg/status; "

func debControl(p pkg) string {
	control := fmt.Sprintf("Package: %s\nVersion: %d\nArchitecture: all\nMaintainer: none\nDescription: none\n", p.name, p.release)
	if len(p.needs) > 0 {
		control += "Depends: " + strings.Join(p.needs, ", ") + "\n"
	}
	return control
}

func packDeb(_ context.Context, p pkg) (string, []byte, error) {
	deb := []byte("!<arch>\n")
	for _, m := range []member{
		{"debian-binary", []byte("2.0\n")},
		{"control.tar", tarOf(member{"./control", []byte(debControl(p))})},
		{"data.tar", tarOf(member{"./" + p.name + ".txt", p.payload})},
	} {
		deb = append(fmt.Appendf(deb, "%-16s%-12d%-6d%-6d%-8s%-10d`\n", m.name, 0, 0, 0, "100644", len(m.content)), m.content...)
	}
	return fmt.Sprintf("%s_%d_all.deb", p.name, p.release), deb, nil
}

func indexDebs(_ context.Context, dir, suite string, packages []built) error {
	var list []byte
	for _, p := range packages {
		list = fmt.Appendf(list, "%sFilename: pool/%s\nSize: %d\nSHA256: %x\n\n", debControl(p.pkg), p.file, len(p.content), sha256.Sum256(p.content))
	}
	const name = "main/binary-amd64/Packages"
	release := fmt.Appendf(nil, "Suite: %s\nComponents: main\nArchitectures: amd64\nDate: %s\nSHA256:\n %x %d %s\n",
		suite, time.Now().UTC().Format(time.RFC1123), sha256.Sum256(list), len(list), name)
	dir = filepath.Join(dir, "dists", suite)
	return errors.Join(write(filepath.Join(dir, name), list), write(filepath.Join(dir, "Release"), release))
}

func aptSettings(urls []string) map[string]string {
	source := urls[0]
	if len(urls) > 1 {
		source = "mirror+file:$W/mirrors.list"
	}
	return map[string]string{
		"mirrors.list": strings.Join(urls, "\n") + "\n",
		"sources.list": fmt.Sprintf("deb [trusted=yes] %s apps main\ndeb [trusted=yes] %[1]s libs main\n", source),
		"apt.conf": `Dir "$W/root";
			Dir::Etc { SourceList "$W/sources.list"; SourceParts "$W/empty"; Parts "$W/empty"; PreferencesParts "$W/empty"; };
			Dir::State::Lists "$W/lists"; Dir::State::status "$W/root/var/lib/dpkg/status"; Dir::State "$W/root"; Dir::Cache "$W/root/cache"; Dir::Log "$W/root/log";
			APT::Architecture "amd64"; APT::Sandbox::User ""; Dpkg::Use-Pty "false";
			DPkg::Options { "--root=$W/root"; "--force-not-root"; "--force-bad-path"; "--force-unsafe-io"; "--log=/dev/null"; };
		`,
	}
}
