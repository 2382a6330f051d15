package pin

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
)

// EnvironmentProxy is the proxy of a tool that has no setting of its own.
func EnvironmentProxy(server *url.URL) (string, error) {
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: server})
	if proxy == nil {
		return "", err
	}
	return proxy.String(), nil
}

// ConfiguredProxy is the proxy of a tool with one setting for all servers, which may be empty.
func ConfiguredProxy(setting string) Proxy {
	if setting == "" {
		return EnvironmentProxy
	}
	return func(*url.URL) (string, error) { return setting, nil }
}

// AptProxy follows apt-transport-http(1). config has apt's settings, by their names in lower case.
func AptProxy(config map[string]string) Proxy {
	return func(server *url.URL) (string, error) {
		setting := func(name string) string {
			return cmp.Or(config["acquire::"+server.Scheme+"::"+name], config["acquire::http::"+name])
		}
		proxy := setting("proxy::" + strings.ToLower(server.Hostname()))
		if program := cmp.Or(setting("proxy-auto-detect"), setting("proxyautodetect")); proxy == "" && program != "" {
			out, err := exec.Command(program, server.String()).Output()
			if err != nil {
				return "", fmt.Errorf("apt's Proxy-Auto-Detect: %w", err)
			}
			proxy, _, _ = strings.Cut(strings.TrimSpace(string(out)), "\n")
		}
		proxy = cmp.Or(proxy, setting("proxy"), os.Getenv(server.Scheme+"_proxy"), os.Getenv("http_proxy"))
		if !strings.Contains(proxy, "://") { // such as DIRECT
			return "", nil
		}
		return proxy, nil
	}
}

// DnfProxy follows dnf.conf(5). option returns one of a repository's settings, or "".
func DnfProxy(option func(name string) string) Proxy {
	address := option("proxy")
	if address == "" || address == "_none_" {
		return EnvironmentProxy
	}
	scheme, host, ok := strings.Cut(address, "://")
	if !ok {
		scheme, host = "http", address
	}
	if user := option("proxy_username"); user != "" {
		host = url.UserPassword(user, option("proxy_password")).String() + "@" + host[strings.LastIndex(host, "@")+1:]
	}
	return ConfiguredProxy(scheme + "://" + host)
}
