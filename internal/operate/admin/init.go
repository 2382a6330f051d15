// Package admin is the operator's side of the origin: it makes a repository's
// keys and config files, and changes its grants, keys and members.
//
// A secret is on disk before the origin hears of it, and no file that holds one
// is ever overwritten by another secret.
package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// The files that [Init] writes, besides each node's [NodeFile].
const (
	RepoFile      = "repo.toml"
	AdminKeyFile  = "admin.key"
	RootKeyFile   = "root.key"
	RootListsFile = RootKeyFile + listsSuffix
)

// DefaultRetention is how long a superseded version stays readable.
const DefaultRetention = 48 * time.Hour

// NodeFile names the config of the i'th origin node.
func NodeFile(i int) string { return fmt.Sprintf("origin-%d.toml", i) }

// Init makes a new repository's files in dir.
func Init(dir, name string, origins []string, retention time.Duration) error {
	if err := credential.CheckName(name); err != nil {
		return fail.As(fail.ErrUsage, "the repository's name: %w", err)
	}
	rootSecret, root, err := newSigner(name + "-root")
	if err != nil {
		return err
	}
	onlineSecret, online, err := newSigner(name + "-online-1")
	if err != nil {
		return err
	}
	list, err := root.SignKeyList(trust.FirstKeyList(name, online.Public()))
	if err != nil {
		return err
	}
	authority, err := credential.NewAuthority()
	if err != nil {
		return err
	}
	repo := config.Repo{Name: name, Origins: origins, RootKey: root.Public(), KeyList: string(list), Authority: authority.CertificatePEM()}
	cluster := control.Cluster{Name: origin.NewClusterName(name), Retention: retention}
	for i, address := range origins {
		cluster.Members = append(cluster.Members, control.Member{ID: uint64(i + 1), Address: address})
	}

	// Nothing is written until all is known to be in order.
	if err := errors.Join(repo.Validate(), checkAbsent(filepath.Join(dir, RepoFile)), checkAbsent(filepath.Join(dir, RootKeyFile)), checkAbsent(filepath.Join(dir, AdminKeyFile))); err != nil {
		return err
	}
	var nodes []origin.Config
	for i, m := range cluster.Members {
		node, err := nodeConfig(authority, repo, cluster, m.ID)
		if err = errors.Join(err, checkAbsent(filepath.Join(dir, NodeFile(i)))); err != nil {
			return err
		}
		node.OnlineKey = onlineSecret
		nodes = append(nodes, node)
	}

	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	err = errors.Join(credential.SaveSigner(filepath.Join(dir, RootKeyFile), rootSecret), authority.Save(filepath.Join(dir, AdminKeyFile)))
	err = errors.Join(err, durable.WriteJSON(filepath.Join(dir, RootListsFile), listsFile{listsFormat, plan.Remembered{Lists: [][]byte{list}}}))
	err = errors.Join(err, control.WriteFoundingToken(dir, authority.Identity))
	for i, node := range nodes {
		err = errors.Join(err, node.Save(filepath.Join(dir, NodeFile(i))))
	}
	if err == nil {
		err = repo.Save(filepath.Join(dir, RepoFile))
	}
	if err != nil { // a part is of no use, and would make the next try refuse
		names := []string{RootKeyFile, RootListsFile, AdminKeyFile, RepoFile, control.FoundingTokenFile}
		for i := range nodes {
			names = append(names, NodeFile(i))
		}
		for _, name := range names {
			_ = os.Remove(filepath.Join(dir, name)) // it may not have been written
		}
	}
	return err
}

func newSigner(name string) (secret string, signer trust.Signer, err error) {
	secret, _, err = trust.GenerateKey(name)
	if err == nil {
		signer, err = trust.NewSigner(secret)
	}
	return secret, signer, err
}

func nodeConfig(authority *credential.Credential, repo config.Repo, cluster control.Cluster, id uint64) (origin.Config, error) {
	key, err := authority.Issue(credential.Origin, origin.NodeName(id))
	if err != nil {
		return origin.Config{}, err
	}
	node := origin.Config{
		Format: origin.ConfigFormat, ID: id, Cluster: cluster.Name, Retention: units.Duration(cluster.Retention),
		Credential: key.Encode(), Members: cluster.Members, Repo: forNodes(repo),
	}
	return node, node.Validate()
}

// checkNewOutput is checkAbsent for a file that the user has named.
func checkNewOutput(path string) error {
	err := checkAbsent(path)
	if errors.Is(err, fail.ErrUsage) {
		return fmt.Errorf("%w; give -o a new name", err)
	}
	return err
}

// checkAbsent refuses a path that holds something.
func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fail.As(fail.ErrUsage, "%s exists, and would be lost", path))
}
