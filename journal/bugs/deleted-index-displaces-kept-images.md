# The platforms of a deleted index displaced older releases

**Found by** an independent model's test.

**How it showed.** With `--keep-last 2`, an OCI client deleted the newest of three releases of two platforms. Retention kept its two
platform manifests, and deleted the only untagged release.

**Cause.** Each child of an index is a version. It counted as an image once its index was gone.

**Fix.** The record of a manifest says whether it is a component: listed by an index, or an image that was pushed only by digest, as in an
interrupted push. A component displaces only other components, but any newer version displaces it. Two alternatives failed on paper: the links to the index are deleted
by the first collection, and a separate count would keep the children of expired indexes forever.
A manifest that an earlier release stored counts as a component only while the record of its index exists.

**Cost.** A repository may keep up to `--keep-last` more versions.

**Test.** `TestChildrenOfADeletedIndexDisplaceNoImage`.
