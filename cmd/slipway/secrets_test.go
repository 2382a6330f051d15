package main

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestNoInputShowsASecret(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	key, err := os.ReadFile(cluster.AdminKey)
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(key), "BEGIN PRIVATE KEY-----\n")
	private := rest[24:64]
	const fragment = "q7Zk2LwP9xVb/TnR8cYh1JmD6sGf3Ae5"
	inBase64, inHex := base64.StdEncoding.EncodeToString(key), hex.EncodeToString(key)
	forms := []struct{ given, secret string }{
		{string(key), private},
		{rest[:64], private},
		{fragment, fragment[:12]},
		{inBase64, inBase64[len(inBase64)-80:][:20]},
		{inHex, inHex[len(inHex)-120:][:40]},
		{"http://me:hunter2@127.0.0.1:1", "hunter2"},
	}
	for _, script := range []string{
		`SLIPWAY_KEY=$S slipway grants`,
		`SLIPWAY_REPO=$S slipway ls`,
		`SLIPWAY_VERSION=$S slipway ls`,
		`slipway "$S"`,
		`slipway grants --key="$S"`,
		`slipway grants --key $S`,
		`slipway rotate --root-key "$S"`,
		`slipway ls --timeout "$S"`,
		`slipway ls --mirror "$S"`,
		`slipway publish --tar "$S"`,
		`slipway origin --data d --config "$S"`,
		`printf "data = 'd'\nlisten = '127.0.0.1:0'\nkey = '''%s'''" "$S" >c; slipway mirror --config c`,
		`printf "upload_limit = '''%s'''" "$S" >c; slipway mirror --config c`,
		`printf "'%s' = 1" "$S" >c; slipway mirror --config c`,
	} {
		for _, form := range forms {
			cmd := exec.CommandContext(t.Context(), "sh", "-c", script)
			cmd.Dir = t.TempDir()
			cmd.Env = append(os.Environ(), "S="+form.given, "SLIPWAY_REPO="+cluster.RepoFile, "SLIPWAY_KEY="+cluster.AdminKey, "SLIPWAY_STATE=state", "GORACE="+promptExit)
			printed, err := cmd.CombinedOutput()
			if err == nil || !strings.Contains(string(printed), "slipway: ") || strings.Contains(string(printed), form.secret) {
				t.Errorf("%s with %.20q: %v: %s", script, form.given, err, printed)
			}
		}
	}
}

func TestAKeyIsNotTakenAsAMessage(t *testing.T) {
	t.Parallel()
	message := fmt.Sprint("signed with PRIVATE+KEY+example-root+0123abcd+", strings.Repeat("A", 44))
	printed, _ := exec.Command("slipway", "revert", "1", "-m", message).CombinedOutput()
	if !strings.Contains(string(printed), "argument 4 holds a secret key") {
		t.Errorf("got %s", printed)
	}
}
