package setup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func writeFile(path, text string) { testrepo.Must(0, os.WriteFile(path, []byte(text), 0o640)) }

func TestPacmansConfigGainsOneLineForEachSource(t *testing.T) {
	root := t.TempDir()
	conf := root + PacmanConfigFile
	const original = "[options]\nDBPath = /db\n\n[core]\nServer = http://mirror.example\n"
	testrepo.Must(0, os.Mkdir(root+"/etc", 0o755))
	writeFile(conf, original)
	system := testrepo.Must(NewSystem("pacman", root))
	repo := testcluster.Start(t, testcluster.Options{Nodes: 1}).Repo
	for _, name := range []string{"a", "b", "a"} {
		testrepo.Must(system.Install(t.Context(), Request{Source: Source{Name: name, Repo: repo}, Offline: true}))
	}
	const a, b = "Include = /etc/slipway/pacman/a/section.conf\n", "Include = /etc/slipway/pacman/b/section.conf\n"
	want := func(text string, sources int) {
		t.Helper()
		if got := string(testrepo.Must(os.ReadFile(conf))); got != text || testrepo.Must(os.Stat(conf)).Mode() != 0o640 {
			t.Errorf("the config is:\n%s", got)
		}
		_, err := os.Stat(root + pacmanWrapper)
		if pins := globUnder(root, "/db/*"); len(pins) != sources || (err == nil) != (sources > 0) {
			t.Errorf("%d sources have the pins %q, and the wrapper gives %v", sources, pins, err)
		}
	}
	want(original+a+b, 2)

	writeFile(root+"/etc/more.conf", a)
	writeFile(conf, original+"Include = /etc/more.conf\n"+b)
	if _, err := system.Remove(t.Context(), "a"); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("removing what another file includes: %v", err)
	}
	writeFile(conf, original+a+b)

	testrepo.Must(system.Remove(t.Context(), "a"))
	want(original+b, 1)
	testrepo.Must(system.Remove(t.Context(), "b"))
	want(original, 0)
}

func TestPinsAreBesideTheDatabasesThatPacmanWillUse(t *testing.T) {
	for _, c := range []struct{ config, dbPath, root, want string }{
		{"#DBPath = /a", "", "", "/var/lib/pacman"},
		{"", "", "/mnt", "/mnt/var/lib/pacman"},
		{"RootDir = /r\r\n", "", "", "/r/var/lib/pacman"},
		{"RootDir = /r", "", "/mnt", "/mnt/var/lib/pacman"},
		{"\tDBPath=/a/\nDBPath = /b", "", "/mnt", "/a"},
		{"DBPath = /a", "c", "/mnt", "c"},
	} {
		file := filepath.Join(t.TempDir(), "conf")
		writeFile(file, "[options]\n"+c.config)
		if got := testrepo.Must(ReadPacmanConfig("/", file)).PinDir(c.dbPath, c.root); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func FuzzPacmanConfig(f *testing.F) {
	f.Add("[options]\nDBPath = /a\nInclude = /none*\n")
	f.Add("Include = /conf\nInclude = /conf")
	root := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "..") || strings.Count(text, "Include") != strings.Count(text, "Include = /") {
			t.Skip("it may lead out of the root")
		}
		writeFile(root+"/conf", text)
		config, err := ReadPacmanConfig(root, root+"/conf")
		if err != nil {
			return
		}
		writeFile(root+"/conf", config.String())
		if again := testrepo.Must(ReadPacmanConfig(root, root+"/conf")); again.String() != config.String() {
			t.Errorf("%q became %q", config, again)
		}
	})
}

func TestTheServiceIsForMachinesWithSystemd(t *testing.T) {
	repo := testcluster.Start(t, testcluster.Options{Nodes: 1}).Repo
	for files, want := range map[string]bool{
		"":               true, // a package
		PacmanConfigFile: false,
		PacmanConfigFile + " /usr/lib/systemd/systemd": true,
	} {
		root := t.TempDir()
		for _, file := range strings.Fields(files) {
			testrepo.Must(0, os.MkdirAll(filepath.Dir(root+file), 0o755))
			writeFile(root+file, "")
		}
		system := testrepo.Must(NewSystem("pacman", root))
		result := testrepo.Must(system.Install(t.Context(), Request{Source: Source{Name: "a", Repo: repo, Path: "$arch"}, Offline: true}))
		section := string(testrepo.Must(os.ReadFile(root + "/etc/slipway/pacman/a/section.conf")))
		if strings.Contains(section, "Server = http://127.0.0.1:914/a/$arch\n") != want || strings.Contains(section, "Usage") == want ||
			strings.Contains(result.Notes[0], "systemctl enable") != want {
			t.Errorf("a root with %q gets the notes %q, and:\n%s", files, result.Notes, section)
		}

		testrepo.Must(0, os.MkdirAll(root+unitDir+"sockets.target.wants", 0o755))
		testrepo.Must(0, os.Symlink(unitDir+pacmanSocket, root+unitDir+"sockets.target.wants/"+pacmanSocket))
		testrepo.Must(system.Remove(t.Context(), "a"))
		if left := append(globUnder(root, unitDir+"slipway*"), globUnder(root, unitDir+"*/*")...); len(left) > 0 {
			t.Errorf("there is still %q", left)
		}
	}
}
