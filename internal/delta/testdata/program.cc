// Source of the test executables. See generate.sh.
#include <cstdio>
#include <cstdlib>

struct Record {
#ifdef EDITED
  long inserted;
#endif
  long count;
  const char *name;
  ~Record() { printf("%s: %ld\n", name, count); }
};

long totals[64];

template <int Index> __attribute__((noinline)) long compute_total(long input) {
  Record record;
  record.count = totals[Index] * (2 * Index + 1) + input;
  record.name = Index % 2 ? "odd" : "even";
#ifdef EDITED
  if (Index % 7 == 3) {
    for (const char *text = getenv("EXTRA_TEXT"); text && *text; text++) record.count += putchar(*text) / Index;
  }
#endif
  if constexpr (Index > 0) {
    for (int step = 0; step < input % (Index + 2); step++) record.count ^= compute_total<Index - 1>(step);
    totals[Index] += compute_total<Index / 2>(record.count);
  }
  return record.count;
}

long (*functions[])(long) = {compute_total<5>, compute_total<11>, compute_total<17>, compute_total<23>};

int main(int argument_count, char **) { return functions[argument_count % 4](argument_count); }
