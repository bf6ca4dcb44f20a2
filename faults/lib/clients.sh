# shellcheck shell=bash
# Sourced by the cases that use a client from outside the checkout.

# install_typescript builds the package from a copy of its sources, and installs that in the current folder.
install_typescript() {
	mkdir -p "$T/source/typescript"
	cp -r "$SRC"/{buf.yaml,proto} "$T/source"
	cp -r "$SRC"/typescript/{package.json,tsconfig.json,buf.gen.yaml,src} "$T/source/typescript"
	ln -s "$SRC/typescript/node_modules" "$T/source/typescript"
	must npm pack "$T/source/typescript"
	echo '{"private": true}' >package.json
	must npm install --prefer-offline --no-audit --no-fund ./branchyard-*.tgz
}

# compile FILE checks a program against the installed package's types, and leaves it in the current folder as JavaScript.
compile() {
	cp "$1" .
	must "$SRC/typescript/node_modules/.bin/tsc" --strict --module nodenext --target es2023 \
		--typeRoots "$SRC/typescript/node_modules/@types" --types node "${1##*/}"
}

# install_driver LANGUAGE installs that client in the current folder, and sets $driver to the command of a program that uses it.
# shellcheck disable=SC2034 # the case uses it
install_driver() {
	case $1 in
	go)
		sed 1,2d "$LIB/clientdriver.go" >main.go
		sed '1c module example.com/driver' "$SRC/go.mod" >go.mod
		cp "$SRC/go.sum" .
		must go mod edit -require github.com/branchyard/branchyard@v0.0.0 -replace "github.com/branchyard/branchyard=$SRC"
		must go build -o driver .
		driver=("$PWD/driver")
		;;
	python)
		cp -r "$SRC/python" "$T/source"
		must "$SRC/tools/managers/python/bin/python" -m pip wheel --no-index --no-build-isolation "$T/source"
		must "$SRC/tools/managers/python/bin/python" -m pip install --no-index --target installed ./branchyard-*.whl
		driver=(env "PYTHONPATH=$PWD/installed" python3 "$LIB/clientdriver.py")
		;;
	typescript)
		install_typescript
		compile "$LIB/clientdriver.mts"
		driver=(node "$PWD/clientdriver.mjs")
		;;
	esac
}
