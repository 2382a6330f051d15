package pin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAProxysRefusalIsFinalUnlessTheHostIsExempt(t *testing.T) {
	answering := func(status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	server, proxy := answering(http.StatusOK), answering(http.StatusForbidden)
	for exempt, want := range map[string]int{
		"": http.StatusForbidden, "27.0.0.1,": http.StatusForbidden, "a.example, 127.0.0.1": http.StatusOK, "*": http.StatusOK,
	} {
		t.Setenv("no_proxy", exempt)
		reply, err := ConfiguredProxy(proxy).Client().Get(server)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
		if reply.StatusCode != want {
			t.Errorf("no_proxy=%s: got %s", exempt, reply.Status)
		}
	}
}
