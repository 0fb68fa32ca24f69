# Listings exhausted a small node's heap

**Finding.** It was a lead of an independent tester (a model). On three nodes of 200 MB with 160,000 names of 255 bytes, twelve callers asked for pages of 10,000. A node exited before the first page.

**Cause.** Each partition ran two listings at once, whatever their size, and such a page takes about 4 MB.

**Fix.** The leaders of a loop share a `BudgetQueue`, in which a listing waits for 400 bytes per entry of its limit. A finished page is refused, and its gateway asks again, while the node's
undelivered results exceed their budget. Refusing instead of queueing was rejected, because small pages could then starve a large one.

**Test.** `StreamListingTest.partitionsOfANodeShareTheMemoryForPages` and `overload/listings_exit.py`, which got 21 pages in 15 s after the fix.

**Cost.** A small node builds one large page at a time.
