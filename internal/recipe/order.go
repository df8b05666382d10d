package recipe

import (
	"cmp"
	"path"
	"strings"
)

// compareForBundles orders files by type, so that similar ones share compression state. A .pyc file follows its source, whose new
// strings it repeats.
func compareForBundles(left, right *file) int {
	leftType, leftSource := left.getOrderKey()
	rightType, rightSource := right.getOrderKey()
	if order := cmp.Compare(leftType, rightType); order != 0 || leftType != ".py" {
		return order
	}
	return cmp.Or(cmp.Compare(leftSource, rightSource), cmp.Compare(left.fileType, right.fileType))
}

// getOrderKey returns the type and the path of the source of a .pyc file, and otherwise those of f.
func (f *file) getOrderKey() (fileType, sourcePath string) {
	if f.fileType != ".pyc" {
		return f.fileType, f.Path
	}
	directory, name := path.Split(f.Path)
	module, _, _ := strings.Cut(name, ".")
	return ".py", strings.TrimSuffix(directory, "__pycache__/") + module + ".py"
}
