#include "replication/deferred_recipes.h"

namespace zinnia {
namespace {

constexpr size_t kRecipeBytesPerTurn = size_t{32} << 10;

}  // namespace

DeferredRecipes::DeferredRecipes(const ReplicaLog& log, std::vector<Recipe> recipes)
    : log_(log),
      recipes_(std::move(recipes)),
      former_position_(log.get_recipe_floor()),
      last_position_(log.get_position()) {}

void DeferredRecipes::restart_logging() {
  former_position_ = get_first_position();
  last_position_ = log_.get_position();
  logged_count_ = 0;
}

bool DeferredRecipes::select_recipes(ByteVector& recipes) {
  for (; logged_count_ < recipes_.size() && recipes.size() < kRecipeBytesPerTurn; ++logged_count_) {
    last_position_ = log_.get_position();
    first_position_ = logged_count_ == 0 ? last_position_ : first_position_;
    append_recipe(recipes, recipes_[logged_count_]);
  }
  return logged_count_ < recipes_.size();
}

bool DeferredRecipes::is_logged() const {
  return recipes_.empty() ||
         (logged_count_ == recipes_.size() && log_.get_commit_position() > last_position_);
}

uint64_t DeferredRecipes::get_first_position() const {
  if (recipes_.empty()) {
    return log_.get_position();
  }
  return is_logged() ? first_position_ : former_position_;
}

}  // namespace zinnia
