package bucket

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestABadURLIsRefusedWithItsCause(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	const loopback = "endpoint=http://127.0.0.1:1"
	for address, want := range map[string]string{
		"/tmp/a": "file:///ABSOLUTE", "file://relative/a": "file:///ABSOLUTE", "file:///a#b": "file:///ABSOLUTE", "gs://b": "s3://BUCKET",
		"s3:///a": "s3://BUCKET", "s3://id:hunter2@b?" + loopback: "AWS_ACCESS_KEY_ID", "s3://b?regoin=x&" + loopback: `"regoin"`,
	} {
		if _, err := Open(address); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", address, err)
		}
	}
	if b, err := Open("s3://b/some/prefix/?" + loopback); err != nil || b.String() != "s3://b/some/prefix" {
		t.Errorf("%v, %v", b, err)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	if _, err := Open("s3://b?" + loopback); err == nil {
		t.Error("it needs no keys")
	}
}

func TestAFolderShowsOnlyWholeObjects(t *testing.T) {
	dir, ctx := filepath.Join(t.TempDir(), "new folder"), t.Context()
	b, err := Open("file://" + dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(b.Put(ctx, "a/b/c", nil), b.Put(ctx, "a/d", nil), b.Put(ctx, "a/e", nil), b.Delete(ctx, "a/e"), b.Delete(ctx, "a/e"),
		os.WriteFile(filepath.Join(dir, "a/.d123"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if names, err := b.List(ctx, "a/"); err != nil || !slices.Equal(names, []string{"b/", "d"}) {
		t.Errorf("%q, %v", names, err)
	}
	if _, err := b.Get(ctx, "a/e"); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
}
