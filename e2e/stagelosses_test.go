package e2e

import (
	"testing"
	"time"
)

func TestALandingConflictsWhereItsPublishWouldOverTheSameBase(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir -p tree/empty r/empty fix; echo x | tee tree/lib tree/doc tree/o tree/p tree/q r/lib r/doc r/app; slipway publish tree")
	s.want("1\nA app\nK doc\nK empty\nD gone\nK lib", "slipway publish r --base 1 --delete gone --stage s; slipway stage show s")
	s.want("2", "echo fix | tee fix/doc >fix/gone; slipway publish fix --base 1 --delete lib --delete empty")
	for _, path := range []string{`"lib"`, `"doc"`, `"empty"`, `"gone"`} {
		s.wantExit(3, path, "slipway publish r --base 1 --delete gone --dry-run --allow-staged .")
		s.wantExit(3, path, "slipway publish --from-stage s")
	}
	s.sh("rm fix/gone; slipway publish fix --base 2 --stage s --overwrite")
	s.want("3\napp\ndoc\nempty\nlib\no\np\nq\nfix", "slipway publish --from-stage s --overwrite; slipway ls --version 3; slipway cat --version 3 doc")
}

func TestAFixToAFileThatAWorkingCopyLeftAloneStandsWhenItsStageLands(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir fix; echo x | tee tree/lib tree/o; slipway publish tree; echo new >tree/app; slipway publish tree --stage s")
	s.want("2\n3\nfix", "echo fix >fix/lib; slipway publish fix --base 1; slipway publish --from-stage s; slipway cat --version 3 lib")
}

func TestATreeKeepsWhatItHasStagedUnderEmbargo(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo old | tee tree/index tree/f; slipway publish tree")

	// With no record.
	s.sh("mkdir a b; echo secret a >a/iso; echo secret b >b/iso; slipway publish a --prefix a --stage a; slipway publish b --prefix b --base 1 --stage b")
	for _, args := range []string{"a --prefix a", "a", "b --prefix b --base 1"} {
		s.wantExit(3, `"iso"`, "slipway publish "+args)
	}
	s.want("2\n3", "slipway publish --from-stage b; echo respin >b/iso; slipway publish b --prefix b --base 2")

	// A public file that is edited again, also once its stage has been dropped.
	s.sh("echo secret >>tree/index; slipway publish tree --stage s; echo fix | tee -a tree/index tree/f")
	s.wantExit(3, `"index"`, "slipway publish tree")
	s.sh("slipway stage drop s; slipway publish tree --allow-staged index --dry-run")
	s.wantExit(3, `"index"`, "slipway publish tree")
	s.want("4\n5", "slipway publish tree --exclude /index; slipway publish tree --allow-staged index")

	// It has landed, and others have changed it since.
	s.sh("echo next >tree/index; slipway publish tree --stage s; slipway publish --from-stage s; slipway checkout tree")
	s.want("7\n8", "mkdir c; echo other >c/index; slipway publish c --base 6; slipway checkout tree >&2; echo own >tree/index; slipway publish tree")
}

func TestATreeIsCheckedAndStagedTwice(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo x >tree/old; slipway publish tree")
	const stage = "slipway publish tree --stage s --check true"
	s.want("1\n2", "echo x >tree/one; "+stage+"; echo x >tree/two; "+stage)
	s.wantExit(3, "other", "mkdir o; echo x >o/other; slipway publish o --stage s; "+stage)
}

func TestWhenSpreadSaysThatItsStageWasDropped(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo one >tree/one; slipway publish tree; echo two >tree/two")
	s.wantExit(3, "someone has dropped", `slipway publish tree --when-spread 0.9 --timeout 2m & waiting=$!
		until slipway status | grep -q 'stage when-spread'; do sleep 0.1; done
		slipway stage drop "$(slipway stage | grep -o '^when-spread-[0-9a-f]*')"; wait $waiting`)
}
