package pin

import (
	"net/http"
	"net/http/httptest"
	"net/url"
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

func TestAptsProxyLoginMayHaveAnyCharacter(t *testing.T) {
	for login, want := range map[string][2]string{`CORP\me:a#b`: {`CORP\me`, "a#b"}, "me:p%40ss": {"me", "p@ss"}, "me:100%": {"me", "100%"}} {
		setting, err := AptProxy(map[string]string{"acquire::http::proxy": "http://" + login + "@proxy.example:3128"})(&url.URL{Scheme: "http", Host: "a.example"})
		if err != nil {
			t.Fatal(err)
		}
		proxy, err := url.Parse(setting)
		if err != nil {
			t.Fatal(err)
		}
		if password, _ := proxy.User.Password(); [2]string{proxy.User.Username(), password} != want || proxy.Host != "proxy.example:3128" {
			t.Errorf("%s became %s", login, proxy)
		}
	}
}

func TestDnfsProxyHasCurlsExemptions(t *testing.T) {
	for variable, exempt := range map[string]string{"NO_PROXY": "127.0.0.9", "no_proxy": "a.example, 127.0.0.0/24"} {
		t.Setenv("no_proxy", "")
		t.Setenv("NO_PROXY", "")
		t.Setenv(variable, exempt)
		for host, want := range map[string]string{"127.0.0.9": "", "127.0.1.9": "http://proxy.example"} {
			if got, err := ConfiguredProxy("http://proxy.example")(&url.URL{Host: host}); err != nil || got != want {
				t.Errorf("with %s=%s, %s has the proxy %q, %v", variable, exempt, host, got, err)
			}
		}
	}
}
