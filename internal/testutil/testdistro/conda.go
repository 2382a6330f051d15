package testdistro

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
)

// Conda is micromamba, with one channel whose two subdirectories are the repositories. It has no separate update.
var Conda = Tool{
	Name: "conda", Programs: []string{"micromamba"},
	folder: condaSubdir,
	pack:   packConda, index: indexConda,
	settings: func(urls []string) map[string]string { return map[string]string{"channel": urls[0]} },
	update:   "true",
	install: "rm -rf lists/pkgs/app* lists/pkgs/lib* lists/pkgs/steady*; " +
		"micromamba create -qy --no-rc -r $W/lists -p $W/root --platform linux-64 --override-channels -c $(cat channel) app",
}

func condaSubdir(repository string) string {
	if repository == "apps" {
		return "noarch"
	}
	return "linux-64"
}

func condaRecord(p pkg) map[string]any {
	return map[string]any{
		"name": p.name, "version": fmt.Sprint(p.release), "build": "0", "build_number": 0,
		"depends": append([]string{}, p.needs...), "subdir": condaSubdir(p.repository),
	}
}

func jsonOf(value any) []byte {
	text, _ := json.Marshal(value) // fails only for a type that it can't write
	return text
}

func packConda(_ context.Context, p pkg) (string, []byte, error) {
	name, file := fmt.Sprintf("%s-%d-0", p.name, p.release), p.name+".txt"
	paths := map[string]any{"paths_version": 1, "paths": []any{map[string]any{
		"_path": file, "path_type": "hardlink", "sha256": fmt.Sprintf("%x", sha256.Sum256(p.payload)), "size_in_bytes": len(p.payload),
	}}}
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for _, m := range []member{
		{"metadata.json", []byte(`{"conda_pkg_format_version": 2}`)},
		{"info-" + name + ".tar.zst", zstdOf(tarOf(member{"info/index.json", jsonOf(condaRecord(p))}, member{"info/paths.json", jsonOf(paths)}))},
		{"pkg-" + name + ".tar.zst", zstdOf(tarOf(member{file, p.payload}))},
	} {
		size := uint64(len(m.content))
		w, err := archive.CreateRaw(&zip.FileHeader{Name: m.name, CRC32: crc32.ChecksumIEEE(m.content), CompressedSize64: size, UncompressedSize64: size})
		if err != nil {
			return "", nil, err
		}
		_, _ = w.Write(m.content) // a buffer takes it
	}
	err := archive.Close()
	return name + ".conda", out.Bytes(), err
}

func indexConda(_ context.Context, dir, repository string, packages []built) error {
	records := map[string]any{}
	for _, p := range packages {
		record := condaRecord(p.pkg)
		record["sha256"], record["size"] = fmt.Sprintf("%x", sha256.Sum256(p.content)), len(p.content)
		records[p.file] = record
	}
	subdir := condaSubdir(repository)
	index := jsonOf(map[string]any{"info": map[string]any{"subdir": subdir}, "packages": map[string]any{}, "packages.conda": records})
	path := filepath.Join(dir, subdir, "repodata.json")
	return errors.Join(write(path, index), write(path+".zst", zstdOf(index)))
}
