# Run by packaging/build, from the repository's root.
name: slipway
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: Harborline
license: MIT
description: |
  Publishes one large file tree to many mirrors, in whole versions
  One program is the origin, the mirror, the publisher and the client.
depends: [ca-certificates]
suggests: [fuse3]
umask: 0o022
scripts:
  postinstall: packaging/scripts/postinstall
  preremove: packaging/scripts/preremove
contents:
  - { src: dist/slipway, dst: /usr/bin/slipway }
  - { src: packaging/mirror.toml, dst: /etc/slipway/mirror.toml, type: config|noreplace }
  - { src: packaging/systemd/*.service, dst: /usr/lib/systemd/system/ }
  - { src: packaging/systemd/sysusers.conf, dst: /usr/lib/sysusers.d/slipway.conf }
  - { src: dist/completion.bash, dst: /usr/share/bash-completion/completions/slipway }
  - { src: dist/completion.fish, dst: /usr/share/fish/vendor_completions.d/slipway.fish }
  - { src: dist/completion.zsh, dst: /usr/share/zsh/vendor-completions/_slipway, packager: deb }
  - { src: dist/completion.zsh, dst: /usr/share/zsh/site-functions/_slipway, packager: rpm }
  # Machines that were set up by hand, before there was "slipway setup", have a symlink to this.
  - { src: packaging/dnf/slipway.py, dst: /usr/share/slipway/dnf/slipway.py }
  - { src: packaging/nginx/cache.conf, dst: /usr/share/slipway/nginx-cache.conf }
  - { src: packaging/nginx/redirector.conf, dst: /usr/share/slipway/nginx-redirector.conf }
  - { src: dist/doc, dst: /usr/share/doc/slipway, type: tree }
  - { src: packaging/prometheus/alerts.yml, dst: /usr/share/slipway/alerts.yml }
  - { src: LICENSE, dst: /usr/share/doc/slipway/copyright }
