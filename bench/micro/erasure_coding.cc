// Times one core's work for erasure-coded snapshots beside that for full copies: the encoding of a
// group's parity, and the reconstruction of one lost member. See
// journal/design/snapshot-redundancy.md.
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <print>
#include <random>
#include <span>
#include <utility>
#include <vector>

namespace {

constexpr int kMemberSize = 64 << 20;
using Bytes = std::vector<unsigned char>;

// Returns the best of five rates, in GiB/s.
double MeasureRate(int member_count, const std::function<void()>& run) {
  std::chrono::duration<double> best = std::chrono::hours(1);
  for (int count = 0; count < 5; ++count) {
    const auto start_time = std::chrono::steady_clock::now();
    run();
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start_time);
  }
  return member_count * (kMemberSize / 0x1p30) / best.count();
}

// Multiplies `inputs` by the rows of a matrix, one for each of `outputs`.
void MultiplyMembers(unsigned char* rows, std::span<unsigned char*> inputs,
                     std::span<unsigned char*> outputs) {
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  Bytes tables(32 * inputs.size() * outputs.size());
  ec_init_tables(input_count, output_count, rows, tables.data());
  ec_encode_data(kMemberSize, input_count, output_count, tables.data(), inputs.data(),
                 outputs.data());
}

// Returns whether the first member was reconstructed exactly.
bool MeasureCode(int data_count, int parity_count) {
  std::vector<Bytes> members(data_count + parity_count, Bytes(kMemberSize));
  std::vector<unsigned char*> pointers;
  std::minstd_rand random(std::random_device{}());
  for (Bytes& member : members) {
    std::ranges::generate(member, std::ref(random));
    pointers.push_back(member.data());
  }
  const std::span all(pointers);
  const size_t width = data_count;
  Bytes matrix(members.size() * width);
  gf_gen_cauchy1_matrix(matrix.data(), data_count + parity_count, data_count);
  const double encode_rate = MeasureRate(data_count, [&] {
    MultiplyMembers(&matrix[width * width], all.first(width), all.subspan(width));
  });

  Bytes inverse(width * width);
  if (gf_invert_matrix(&matrix[width], inverse.data(), data_count) != 0) return false;
  Bytes restored(kMemberSize);
  unsigned char* output = restored.data();
  const double copy_rate = MeasureRate(1, [&] { std::ranges::copy(members[1], output); });
  const double decode_rate =
      MeasureRate(1, [&] { MultiplyMembers(inverse.data(), all.subspan(1, width), {&output, 1}); });
  std::println("{}+{} {:10.1f} {:12.1f} {:6.1f}", data_count, parity_count, encode_rate,
               decode_rate, copy_rate);
  return restored == members[0];
}

}  // namespace

int main() {
  std::println("GiB/s   encode  reconstruct   copy");
  for (const auto& [data_count, parity_count] : {std::pair(4, 1), {4, 2}, {8, 1}, {8, 2}}) {
    if (!MeasureCode(data_count, parity_count)) return 1;
  }
}
