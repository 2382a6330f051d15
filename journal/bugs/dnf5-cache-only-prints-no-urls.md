# Dnf5 cache only prints no urls

State: fixed

**Found by** a model that tested "slipway setup dnf" with dnf 5.4.6.

**How it showed** With dnf 5, `-C download --url` and `-C repoquery --location` exit 0 and print no URL and no message, where a plain repository gives one.

**Cause** internal/distro/setup/hook/dnf.go, pinForDnf gives only the URL that is made of variables when cacheonly is "all", and sets neither variable.

**Fix** By a model. With `-C`, dnf gets the saved pin of its cached index.

**Test** `TestDnf5GetsTheVersionOfItsCachedIndex`, seen to fail on 0.6.0. It plays dnf 5's side of the plugin's protocol; the script that found the bug passes with the real one.
