package admin

import (
	"context"
	"crypto/tls"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/testport"
	"github.com/harborline/slipway/internal/testrepo"
)

func answer[Out any](mux *http.ServeMux, call control.Call[control.None, Out], out Out) {
	call.Handle(mux, func(context.Context, control.Caller, control.None) (Out, error) { return out, nil })
}

func TestResumeFailsOnAReleaseThatCannotListSuspendedKeys(t *testing.T) {
	dir, address := t.TempDir(), testport.Addr(t, "127.0.0.1")
	if err := Init(dir, "test", []string{address}, DefaultRetention); err != nil {
		t.Fatal(err)
	}
	node := testrepo.Must(origin.LoadConfig(filepath.Join(dir, NodeFile(0))))
	secure := testrepo.Must(testrepo.Must(credential.Parse(node.Credential)).ServerTLS(node.Repo.Authority))
	mux := http.NewServeMux()
	answer(mux, control.Begin, control.Ticket{})
	answer(mux, control.ReadCluster, control.Cluster{Name: node.Cluster, Members: node.Members})
	answer(mux, control.ReadGrants, nil)
	server := &http.Server{Handler: mux}
	listener := testrepo.Must(tls.Listen("tcp", config.ControlAddr(address), secure))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	admin := testrepo.Must(Open(filepath.Join(dir, RepoFile), filepath.Join(dir, AdminKeyFile), time.Minute))
	defer admin.Close()
	if done, err := admin.Resume(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "none was resumed") {
		t.Errorf("%+v, %v", done, err)
	}
}
