package e2e

import (
	"slices"
	"strings"
	"testing"
)

func TestTheWholeOriginComesBackFromABackupAlone(t *testing.T) {
	d := newDrill(t, "rclone")
	at := slices.IndexFunc(blocksOf("backup.md"), func(block string) bool { return strings.Contains(block, "rclone") })
	// This is how rclone compares files on a remote that keeps no times.
	carry := "export RCLONE_SIZE_ONLY=true RCLONE_QUIET=true\n" + strings.ReplaceAll(blocksOf("backup.md")[at], "remote:backup", "bucket")
	for range 3 {
		d.sh("%s", carry)
		d.sh("cmp backup/backup.json bucket/backup.json")
	}
	record := d.sh("slipway log --all")
	for _, stop := range d.stopMirrors {
		stop()
	}
	d.destroyOrigin()
	d.sh("rm -r backup; slipway verify --data bucket; ! grep -r PRIVATE bucket")
	if said := d.recover("--without silent-mirrors --backup bucket"); !strings.Contains(said, "holds the content of version 3") || strings.Contains(said, "never have") {
		t.Errorf("recover said:\n%s", said)
	}
	for i := range d.mirrors {
		d.startMirror(i)
	}
	d.wantAllBack()
	if got := d.sh("slipway log --all"); !strings.HasSuffix(strings.Join(strings.Fields(got), " "), strings.Join(strings.Fields(record), " ")) {
		t.Errorf("the record was\n%s\nand is\n%s", record, got)
	}
	if out, err := d.try("slipway backup bucket"); err == nil || !strings.Contains(out, "give a new folder") {
		t.Errorf("a backup over the one from before the recovery gave %v: %s", err, out)
	}
	d.sh("slipway grant resume builder")
	d.wantPublishing(10)
}
