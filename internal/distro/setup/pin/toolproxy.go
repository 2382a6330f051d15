package pin

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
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
	return func(server *url.URL) (string, error) {
		if curlGoesDirect(server.Hostname()) {
			return "", nil
		}
		return setting, nil
	}
}

// curlGoesDirect follows CURLOPT_NOPROXY(3), which takes ranges of addresses too.
func curlGoesDirect(host string) bool {
	list := cmp.Or(os.Getenv("no_proxy"), os.Getenv("NO_PROXY"))
	address, _ := netip.ParseAddr(host) // a name is in no range
	for item := range strings.SplitSeq(list, ",") {
		if addresses, err := netip.ParsePrefix(strings.TrimSpace(item)); err == nil && addresses.Contains(address) {
			return true
		}
	}
	return inDomains(host, list)
}

// escapeLogin makes a URL of one of apt's, whose login may have any character, escaped or not.
func escapeLogin(proxy string) string {
	scheme, rest, _ := strings.Cut(proxy, "://")
	end := strings.LastIndex(rest, "@")
	if end < 0 {
		return proxy
	}
	plain := func(text string) string {
		unescaped, _ := url.PathUnescape(text) // empty if it has a bare %
		return cmp.Or(unescaped, text)
	}
	user, password, _ := strings.Cut(rest[:end], ":")
	return scheme + "://" + url.UserPassword(plain(user), plain(password)).String() + rest[end:]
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
		return escapeLogin(proxy), nil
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
