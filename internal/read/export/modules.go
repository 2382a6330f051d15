package export

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// checkOuterModules refuses to adopt a copy that an rsync daemon serves as part of a larger module. That would send
// the symlink which takes the copy's place, and "rsync --delete" would delete each downstream copy to make way for it.
func (e *Export) checkOuterModules(old string) error {
	if e.opts.LeaveOuterModules {
		return nil
	}
	for _, config := range rsyncdConfigs() {
		for _, module := range modulePaths(config, map[string]bool{}) {
			if module != old && manifest.Within(old, strings.TrimSuffix(module, "/")) {
				return fail.As(fail.ErrConflict, "%s has a module for %s, where %s would become a symlink, so the mirrors that copy that module would delete the repository.\n"+
					"The copy is unchanged. Have them exclude it there and copy it from a module of its own, and run this again with --leave-outer-modules", config, module, old)
			}
		}
	}
	return nil
}

// rsyncdConfigs returns the default settings files, and those of the daemons that are running.
func rsyncdConfigs() []string {
	configs := []string{"/etc/rsyncd.conf", "/etc/rsync/rsyncd.conf", "/usr/local/etc/rsync/rsyncd.conf"}
	processes, _ := filepath.Glob("/proc/[0-9]*") // fails only for a bad pattern
	for _, process := range processes {
		command, _ := os.ReadFile(process + "/cmdline") // it may have ended
		args := strings.Split(strings.Replace(string(command), "--config=", "--config\x00", 1), "\x00")
		i := slices.Index(args, "--config") + 1
		if i == 0 || i == len(args) || !slices.Contains(args, "--daemon") || !strings.Contains(args[0], "rsync") {
			continue
		}
		if filepath.IsAbs(args[i]) {
			configs = append(configs, args[i])
		} else if dir, err := os.Readlink(process + "/cwd"); err == nil {
			configs = append(configs, filepath.Join(dir, args[i]))
		}
	}
	return configs
}

// modulePaths returns the real paths of the modules in a settings file or folder, and in all that it takes in, as far as this user can read.
func modulePaths(config string, seen map[string]bool) (paths []string) {
	info, err := os.Stat(config)
	if err != nil || seen[config] {
		return nil
	}
	seen[config] = true
	if !info.Mode().IsRegular() {
		files, _ := filepath.Glob(filepath.Join(config, "*"))
		for _, file := range files {
			if extension := filepath.Ext(file); extension == ".conf" || extension == ".inc" {
				paths = append(paths, modulePaths(file, seen)...)
			}
		}
		return paths
	}
	text, _ := os.ReadFile(config)
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 1 && (words[0] == "&include" || words[0] == "&merge") {
			paths = append(paths, modulePaths(words[len(words)-1], seen)...)
		} else if name, value, _ := strings.Cut(line, "="); strings.EqualFold(strings.TrimSpace(name), "path") {
			if path, err := filepath.EvalSymlinks(strings.TrimSpace(value)); err == nil {
				paths = append(paths, path)
			}
		}
	}
	return paths
}
