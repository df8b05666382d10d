#!/bin/bash
# Compiles module.py with each given interpreter, for the golden tests. Usage: generate.sh PYTHON...
set -euo pipefail
cd "$(dirname "$0")"
for python in "$@"; do
  "$python" -c '
import py_compile, sys
py_compile.compile("module.py", "python%d%d.bytecode" % sys.version_info[:2], invalidation_mode=py_compile.PycInvalidationMode.UNCHECKED_HASH)'
done
