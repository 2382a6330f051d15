package testdistro

import (
	"fmt"
	"strings"
)

// Awkward are clients whose commands ask for entry points in parallel, more than once, or not always for the same ones.
// Each reads the repositories of one of [Tools], whose Name it has.
var Awkward = []Tool{
	vary(Pacman, "parallel pacman", "pacman.conf", "[options]\n", "[options]\nParallelDownloads = 5\n"),
	vary(Dnf, "dnf beside a missing repository", "dnf.conf", "[libs]", "[gone]\nname=gone\nbaseurl=$URL/gone\nskip_if_unavailable=True\n[libs]"),
	vary(Dnf, "dnf under another name", "dnf.conf", "[main]\n", "[main]\nuser_agent=builder\n"),
	dnfWithOtherRepositories(),
	dnf5(),
	zypper(),
}

// vary replaces some text in a tool's settings.
func vary(tool Tool, label, file, old, text string) Tool {
	plain := tool.settings
	tool.Label = label
	tool.settings = func(urls []string) map[string]string {
		files := plain(urls)
		files[file] = strings.Replace(files[file], old, strings.ReplaceAll(text, "$URL", urls[0]), 1)
		return files
	}
	return tool
}

// dnfWithOtherRepositories reads only its second repository in one command, and both in the next.
func dnfWithOtherRepositories() Tool {
	tool := Dnf
	tool.Label = "dnf after a command for fewer"
	tool.update = dnf + "--repo libs makecache --refresh; sleep 1; " + tool.update
	return tool
}

func dnf5() Tool {
	const command = "dnf5 --config $W/dnf.conf --installroot $W/root --releasever 1 --setopt cachedir=$W/lists --setopt system_cachedir=$W/lists "
	tool := Dnf
	tool.Label, tool.Programs = "dnf 5", append([]string{"dnf5"}, Dnf.Programs...)
	tool.update, tool.install = command+"--refresh makecache", command+"-y install app"
	return tool
}

func zypper() Tool {
	const command = "zypper -n --root $W/root --reposd-dir $W/repos --cache-dir $W/lists "
	tool := Dnf
	tool.Label, tool.Programs = "zypper", append([]string{"zypper"}, Dnf.Programs...)
	tool.update, tool.install = command+"refresh", command+"--no-refresh install app"
	tool.settings = func(urls []string) map[string]string {
		var conf string
		for _, repository := range repositories {
			conf += fmt.Sprintf("[%s]\ntype=rpm-md\ngpgcheck=0\nbaseurl=%s/%[1]s\n", repository, strings.Join(urls, "/"+repository+"\n  "))
		}
		return map[string]string{"repos/all.repo": conf}
	}
	return tool
}
